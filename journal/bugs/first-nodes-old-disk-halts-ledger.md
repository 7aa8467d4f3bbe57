# first-nodes-old-disk-halts-ledger

Found by an independent test of the known bugs, by a model.

**How it showed.** The first node was put back from an image made before the others joined, and booted first. It led alone, and its
log then halted the sound ledger of the other five.

**Cause.** It can't be told from a cluster of one. Each survey raises its term, and it wins the next at once, so its log looks best.

**Fix.** A call from a node that a lone leader has never heard of proves that leader old. If its ledger has issued no writer, it
refuses the call, drops its log and starts again. Its milestone is passed over. A ledger that has issued writers still halts: it may
have confirmed backups, or stored objects under numbers that the others have used, and only `cairn recover` can join the two.

**Fix for an image with backups.** From level 4, a ledger with one voter keeps the position and time of its last 1,024 *deeds*: the commits of hosts and people, changes, and new writers.
While the first node is silent, the others show it those. If its own last deed is among them, it has done nothing since the image that anyone may rely on, so it gives way too
(`ledger-service/src/outgrown.rs`). Until they do, for 15 s at most, it refuses their other calls. It notes where its history ended, so that its milestone doesn't halt the others' ledger.
To ask only whether it has issued a writer since it started was rejected: it may have been started twice.

**Fix for an image that has run its own jobs.** An image that was made seconds after a backup consolidates its index at once. That opens a writer,
which is a deed, so it could no longer give way. The image now finds the last deed that both histories have, and asks what would be lost with all
that followed: a snapshot, a pack or a person's change. If there is none, it gives way. Before its store serves again, it removes the shards of the writers that
it opened since, because the others have used those numbers. They are only segments, which the others have too, or rebuild from the packs.

**Ruled out.** The ledger could become a successor when it gains voters, with a new id and a gap in its numbers. But the image parts from the true
history *before* that, and both then issue the same numbers under the old id. So the image would still have to find the parting and drop its
shards, or stay out until the admin wipes it. And growth would fail every running backup, as a recovery does.

**No fix can exist** for an image that confirms something before the others call. It is byte for byte a cluster of one, which must work. Hosts that have seen the
grown cluster refuse it, so it takes a host or an admin that hasn't. To keep the image out would leave a confirmed backup or hold unlisted, so the
ledger halts, and `cairn recover` joins the two. It also halts if the image has repacked data, is from below level 4, or is from over 1,024 deeds before the
third node joined. Those are cautious, and lose nothing.

**Cost.** What the admin changed on an image without writers meanwhile [was lost](change-on-old-image-is-lost.md). The ledger's state grows by up to 10 KB.

**Test.** `successors::an_image_of_the_first_node_from_before_the_others_joined_gives_way_to_them`, and `outgrown` in the simulation.
