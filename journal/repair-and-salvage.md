# Going round faults, repair and salvage

## Checksums belong to the writer

Repair copies whatever it reads, so one undetected bad byte would spread. A checksum for a whole shard would make
a 2 KB read cost 2 MB. So the writer sums each 16 KiB block, together with where it belongs, and nodes only check.
This had an unplanned use: an object survives rot in all its shards if the damaged blocks differ, because a
failed range is halved until it can be read.

## Slow or merely busy

A fixed timeout would make every writer send everything again just when the cluster is overloaded. A node counts
as slow only against its own group: once two thirds have answered, the rest get 750 ms plus three times what that
took. Hedged reads follow the reader's usual latency in the same way. In the simulator, a write gets past a dead,
frozen, slow, full or failing node with one retry, in under a second. With every disk slowed by up to 500 ms an
operation, at most 10 of 200 concurrent writes are repeated.

## Who repairs

Each node rebuilds its own shards, from its replica of the ledger, so there is no coordinator or queue to lose.
"Least protected first" would need a sorted list of 30 million objects. A node instead goes through its duties in
rounds, asks the group about each page again, and takes the objects with no spare shard, then one, and so on.

`cairn-lab repair --nodes 6 --mebibytes 1500` empties a node at 4+2, and times it from its start to a healthy
cluster. Three runs each, with all six nodes on one heavily loaded machine:

| `repair_rate` | MB a second | Projected for 33 TB |
|---|---|---|
| 128 MiB, the default | 121 (117-125) | 76 hours |
| Unlimited | 196 (114-221) | 47 hours |

The runs last two or three seconds, and all nodes together used 12 to 13 s of CPU for each GB rebuilt. The limit
at scale is the network: at 8+3 the default already reads 8.6 Gbit/s into the one node. A node that stays down is
different. Its groups' slots go to different nodes, which each repair at that rate, so with ten of them free the
projection is under eight hours.

## Salvage and silent nodes

Waiting for every node of a group would let one dead node keep writers unsettled for days. But a pack is
acknowledged only when all its nodes have it. So one node that lacks it, and that has served without a break since
before the writer opened, proves that nobody counted on it. A restarted node proves nothing, as its disk may be
old. A test goes through all 4,096 states of six nodes, and finds an acknowledged pack dropped only when three
disks are lost.

The weak spot: if a whole group restarted and one of its nodes never returns, a small pack could exist on that
node alone. Salvage then waits until the node is drained or replaced.

## Objects that are stored but not committed

A run on real machines lost data. A backup crashed, and while it awaited eviction three nodes of its 4+2 group got
an empty, an old and an empty disk, each after `cairn status` said healthy. Repair knew only what the ledger listed,
so it skipped the backup's pack, and salvage found three shards (P3). In the simulator the same faults under a paused
backup gave a committed snapshot that didn't restore (P1). The simulation had missed it because it waited for open
writers to settle between disk faults: the test knew of the gap, and `healthy` didn't. With that wait gone, and every
disk emptied in turn under an open backup, 11 of the first 156 seeds failed. With the fix, 400 of 400 pass.

| Option (only the last was built) | Verdict |
|---|---|
| Stay unhealthy until writers from before the restart have settled | Safe, but a week-long backup would hold up a rolling upgrade for a week |
| Evict those writers | Every restart would make 300 backups begin their pass again |
| List their objects from the peers in every pass | Objects in flight look missing, so health flickers. It also leaves the race below |
| List them once from each peer, and have writers confirm later objects | Chosen |

Listing alone isn't enough. Three nodes can each acknowledge a shard, lose it and find nothing to rebuild, while the
other three shards are still on their way from a paused writer, which then counts six acknowledgements. So a node
that has been asked for a writer's shards, or has restarted since it opened, marks its later acknowledgements. A
writer that sees the mark asks all nodes again once the last has answered. Either the listing shows an object, or its
writer confirms it. That needs no clock and no ledger step, and costs nothing to writers that span no restart.

Rebuilt shards leave the witness rule alone, since it argues only from a shard that is lacking. They may complete a
pack that was never acknowledged, which is then adopted, harmlessly. Salvage also asks the nodes that have taken over
slots since the grant, because they may hold the only shards.

A second hole showed on the way: `healthy` came from reports up to 1.3 s old, so a node that had just lost its disk
still counted as sound. The leader now asks each node before it says healthy.

## What the tests found, and wrong guesses

- Narrow groups were widened only when a node's health changed. A writer can go round a node that is never marked
  down, and its two copies then stayed two. They are now widened when that writer settles.
- One pass after a restart looked like enough. But a writer can commit, after the pass, a pack whose shard went
  with the disk. Passes now go on until every writer from before the restart has settled.
- `cairn gc` returned when the space was free but before the ledger knew, and the next backup was refused as full.
- Reads were the most frequent request of a window with collection: 26,000, against 11,000 puts. Small ones now
  share requests. That moved the nodes' CPU for 300 backups from 5.3 (4.6-5.5) s to 5.0 (4.9-5.0) s in three
  alternating runs, which is within the noise; it stays because it replaced a second read path. The first attempt
  batched nothing: nested `FuturesUnordered` yield after every second future, so each request left at once.
