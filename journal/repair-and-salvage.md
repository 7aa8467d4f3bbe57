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
