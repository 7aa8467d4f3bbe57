# A silent rack, and customers' restores in the window

## The problem

[In the second run on many machines](where-the-windows-time-goes.md#the-second-run), a frozen rack made the servers' part 109 s instead of 56. They waited 64 s in verifying, and ended together. Customers' restores took 23 to 33 s, even of accounts without data.

## Method

Twenty real nodes ran in five racks at 8+3, on modelled disks that other backups kept busy. One host stored an update of 4,000 files, a rack was frozen, and 5 or 11 more hosts saved the same files. A patched transport logged each call and its time.
**The machine's load was 150 to 650 on 32 cores,** so times are rough, and counts say more.

## Wrong guesses

- **A claim, or an evicted writer's lease.** Waits for claims count as `other_hosts`, which was zero in that run. The eviction came after the last server had committed.
- **A frozen rack by itself.** With the rack frozen before or during the update, verifying took 2 to 8 s, on 20 nodes and on 40.
- **The cluster's level,** below which no node rebuilds a digest. That cluster was formed by 0.6.0, but the level rises by itself.

## What reproduced it

The logs of the large run show nodes that were slow beside the frozen rack. With two more nodes stopped for most of each second, the hosts here waited 10 to 50 s in verifying, and ended together.
With a rack away, a rebuild needs nearly every other shard, and so takes as long as the slowest node. The first host pays that for each shard, and the others catch up with it from the remembered digests.

| Cause | Change |
|---|---|
| A node held one lock for a shard while it read. A host asks about each shard in about five batches, so their rebuilds ran one after another | A request waits only for reads of its own parts |
| Slow nodes and those that were down had one rank, so a rebuild could ask a frozen node before a slow one | Those that are down come last |
| With `k` shards in hand, a rebuild still awaited any frozen node that it had asked. On a busy network that call fails only after up to 30 s | It doesn't await a node that its map shows as down. This was found by reading, and has no test: the one that was written passed without the change too |
| The window of content followed only the lookups' time. It stayed at 8 MiB, so 197 MB took 25 rounds of the slowest rebuild | It also counts the wait for digests and parity. It leaves out the sealing, or a busy processor would widen it too |

Old and new ran side by side, with all four changes together.

| | Before | After |
|---|---|---|
| Five hosts, two runs: a rebuilt digest's median, s | 0.48; 0.62 | 0.32; 0.20 |
| The slowest | 2.7; 7.1 | 2.6; 2.2 |
| A host's mean wait in verifying | 4.0; 5.7 | 6.2; 4.2 |
| Eleven hosts and harsher stops, beside a compiler, one run: that wait | 41 | **53** |

**So single rebuilds got quicker, and no gain for a whole backup was shown.** In the last row, a fifth node went down in the new code's cluster only. Which of the causes bound the large run isn't known.
[On many machines](where-the-windows-time-goes.md#the-third-run), the wait then fell from 64 s to 15, and the servers' part from 109 s to 78.

## What stands in the way

A host asks a second node after 3 s, and that one reads the same slow shards again. In the last row, the new code gave up 1,717 requests for 1,583 that were answered, and the old 548 for 974. A wider window may feed that.
A longer patience is the next thing to try, since a rebuilder that fails, is down or is found slow is left in any case.

## The election and the eviction

A voter loses its seat 120 s after it went down, and a new seating takes an election. That fits the new term after 138 s, which the same node won.
The evicted writer was most likely a job of a frozen node. Its lease of 60 s counts the leader's rounds, which last longer under load. The log doesn't name a writer's owner, so this wasn't proved.

## Restores

The guess was that reads queued behind uploads on the disks. But an account's restore reads little else than trees, which come from the SSDs. Its reads took a mean of 0.03 to 0.07 s here, with the disks full of uploads.
It made **a hundred requests, one after another,** since it followed its path from the root five times, at two round trips a folder. At 0.2 s each on links that backups fill, that would be the 23 s. That delay itself wasn't measured.

A reader now remembers the last listings on the way to a path.

| Three runs side by side | Before | After |
|---|---|---|
| An account of 2,000 files: questions to the index (counted in one run) | 50 | 22 |
| Its seconds | 15.3; 4.7; 7.0 | 7.7; 3.4; 3.3 |
| One file of 40 MiB: questions | 36 | 13 |
| Its seconds | 17.2; 5.4; 6.7 | 8.1; 4.6; 5.0 |

The disks' schedule and the uploads' windows are unchanged.

## Memory

A job of six guests, which borrows nothing, peaked at 172 MiB against disks at a quarter of their speed, and at 169 MiB at a twelfth. It mostly waited for a core, so its queues may not have been full.
At 4+2 with a warm cache, a first backup of 300 MiB on two cores took 125 MiB. Dumps whose second half was new took 138 and 179 MiB on 32 cores, so the peak above 256 MiB wasn't reproduced.
