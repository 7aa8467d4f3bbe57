# How long garbage stays, and how long uploads are spared

## Erasure

A deleted file stayed stored, and guessable, for as long as its pack was under the limit on waste. After `--force`, `forget` and three
rounds, another host still confirmed it. The options were compared on paper; the copying that the bound costs was not measured here.

| Where the date lives | State | Verdict |
|---|---|---|
| Nowhere: each pack has a fixed day of the month | None | Garbage waits 15 days on average, so packs are copied up to twice as often. A pack that is pinned on its day waits another month |
| With each writer | 8 bytes a writer | One early death dates all of a writer's packs, so 28 dailies recopy a pack every 31 days and not every 58 |
| On the nodes' disks | None in the ledger | Lost with a disk or a change of roster, and the bound with it |
| In the ledger, as bitmaps by writer and round | About 2 bytes a pack with garbage, and a few dozen for each writer and round | Chosen |

The dates are kept apart from the list of live packs, since every view carries that list. A date is never cleared if the garbage comes
back to life: the pack is then rewritten early at worst. Garbage is a chunk without a mark. A second copy of a marked chunk is only
waste, so a second purge copies nothing.

With daily rounds a pack is due after 27 days: a day before a round sees the garbage, a day until the next round, and a day for that to end.

### Three holes, found by reading

Each has a test in the simulation, which fails with the fix taken out.

**A purge exited 0 while a forgotten snapshot was pinned.** Its chunks are marked, so no pack looked dirty. A round now counts the roots
that aren't listed. Waiting for the pin was rejected: a mount may hold one for weeks. Two siblings also count now: packs that the index has
omitted, and the copies of an interrupted round whose writer isn't settled.

**A pack could be pinned in every round.** We hoped to show that this needs a backup that uses the pack's garbage. It doesn't: a backup
pins a pack for any chunk, a spared victim was offered again, and a host's cache names it for as long as it is offered.

| Option | Verdict |
|---|---|
| Have lookups prefer the newest copy | The hosts' caches don't ask |
| Keep the fence up until the pinning backups end | No new state, but `gc` would wait for hours, and a new leader drops the fence |
| *Withdraw* a spared victim: never offer it again, and choose it in the next round | Chosen. Its live chunks have been copied already |

So a pin costs one more round, and the wait became 30 days less three intervals and twelve hours. Daily rounds still take a pack on day 27.
One backup that runs through several rounds still holds its packs for all of them.

**A wrong data shard was copied as it was,** and the parity that held the right bytes was retired. Having a node verify each victim first
would read every pack twice. The copier now reads the same stretches of k+1 shards of a host's pack, and all shards only if those disagree.
Packs that nodes wrote are trusted, as rule 27 has it. The first version handed each comparison to another thread, twice, and the round under
constant kills no longer ended in time: its machines take 40 ms for each such step. Short comparisons now stay on their thread.

Salvage uses the same read, over all shards, against a mixture of two packs that one writer gave the same name and length. With only k shards
nothing can be shown. Such a pack is dropped if a witness proves that it was never acknowledged. Otherwise P3 demands that it is kept, so a mixture
could still pass if exactly k shards are left and every node that lacks one has restarted or is down. A digest of the pack in each shard's header would close that.

## Grace

Each crashed backup's grace ran out by itself. A first backup that needed four nights lost the first night's packs on the third day,
although every night reused them, and never ended.

| Option | Verdict |
|---|---|
| Renew the grace of the packs that an attempt pinned | A backup sends its pins only when an epoch begins, so a killed one may have sent none |
| Spare a host's salvaged packs while any of its jobs fails | Needs no new state, but one broken job would keep the others' garbage for ever |
| Note each salvaged writer's series, and spare all attempts since its last snapshot together | Chosen |

Only an attempt that stored something renews the grace, so a job that fails at its start every night holds nothing. With one period
for the whole run, a host that is off for a weekend would lose it all, so each attempt earns a period, up to seven. The cost: a job that
uploads new data every night and never ends keeps it all, until it stops or the admin collects with `--grace 0s`.
