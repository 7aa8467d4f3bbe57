# What was left of a lost pack got no new parity

**Found by** an independent test of the known bugs, by a model.

**How it showed.** Three of six nodes lost their shards. After repair and a collection, 59 of 80 files could be dumped, and after one more lost disk 38.

**Cause.** Repair needs `k` shards, and collection never read a lost pack.

**Fix.** A round copies each marked chunk that only lost packs have, if its bytes pass their checksums and no shard contradicts them. The pack itself stays, since its other shards may return.
The leader starts a round when a loss that damages a snapshot has lasted five minutes, and assesses the damage again after any round that copied. A snapshot that this heals is `UNVERIFIED`,
like any that rests on a copy which no host has checked. Rejected packs are still left to the admin's check.

Copying during the assessment was rejected. Commits wait for that, it has no batches to fit the free space, and a shelf that is unplugged for a minute would have half the store copied.

**Cost.** The host pays for the pack, and [not for the copies](remnant-copies-stop-backups.md). Every round tries the missing chunks again. The copies were at first skipped in a nearly full store, and [now go before backups](../room-after-a-loss.md).
If a pack that collection wrote has lost its header, its chunks are charged to their host only if the ledger shows that one host had them all.

**No fix closes the rest.** Fewer than `k` shards determine no parity, so what is left is exposed until it has been read and written anew. That takes a mark of the store, and room.
A disk that fails in the meantime takes its share, whenever the round begins. The wait was first half an hour, and is now just over the four minutes that a hung disk gets.

**Tests.** `collection::remnants` in the simulation.
