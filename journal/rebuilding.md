# Rebuilding a disk on many nodes

## The problem

At 8+3 a node fetched nine shards for each that it rebuilt: eight, and one to check them. On twelve machines with four capped disks each, a dead disk came
back at 0.57 times one disk's rate, and its node received 9.02 bytes for each that it wrote. Its link was nearly full. The goal is three times a disk's rate.

## The limits

In multiples of one disk's rate, for 12 nodes of 4 disks at 8+3. These are computed.

| What binds | A disk | A node |
|---|---|---|
| One link of 10 Gbit/s carrying nine shards for each | 0.8 | |
| Writing to the node's three other disks; to four, if the dead one is replaced | 3; 4, less a fifth for syncs | |
| 44 capped disks, reading nine shards for each, an operation a shard | 4.1 | 4.1 |
| The same on modelled disks, where a shard of 1 MB costs 15 ms for its 5 ms of bytes | 1.7 | 1.6 |

So that cluster can't rebuild a disk at 3 on its own node, and on disks that seek it can't do so by any scheme that reads a shard at a time.

## Method

**Twelve virtual machines** with four cores each, and four more for hosts. Each disk is ext4 on a loop device, capped at 20 operations and 24 MB a second, and each
link at 1,333 Mbit/s: a spinning disk and 10 Gbit/s, both 7.5 times as slow. The traffic goes through tunnels, so speeds vary. A disk held 600 to 800 MB.
The time runs from the first report of a missing shard until `status` gives the full redundancy. *Mid-run* is the slope between 90% and 20% missing, which leaves out
some seconds of starting and ending. **One machine:** `cairn-lab disks --lose`, on modelled or capped disks.

## Two designs

| A replaced disk, one run each | Whole | Mid-run | Received for each byte | Shards that cross a link |
|---|---|---|---|---|
| The node fetches nine shards | 0.57 | 0.69 | 9.02 | 9 |
| Partial sums along a chain (commit `c455f8b`) | 0.89 | 1.66 | 1.01 | 17 |
| **Another node of the object rebuilds it** (`1a77c53`), two runs | 1.43, 1.43 | 1.59, 1.44 | 1.25, 1.28 | 9 |

In these runs the new disk took 11 s to load under its cap, and what was in flight when it entered service was fetched again.

Both free the link, and then the disks bind both alike. Partial sums save nothing else. They spare no read, and the check of one shard more needs a second sum, which
doubles the traffic. A chain can't go round a slow or rotten shard, and its ten calls lie one behind another, which probably made its long tail.
A checksum in place of the second sum would halve the traffic, but must be keyed, since a host chooses the parity. That would only draw level.

The other design is one request around the read that repair already made. If it fails for any reason, as on a node of 0.2.0, the node reads for itself, so
no other node's word ever marks a pack lost. A helping node takes room for its reply only after it has read, or two of them could wait for each other.

## Following the bottleneck

**In flight.** Six rebuilds for each disk gave batches of a few MB. A node now has 64 MiB for each disk under way, and each helping node reads 96 MiB at once, so the reading grows with the cluster.
Rebuilt shards linger for a shared sync. On modelled disks, where no link binds, these and the scattering together took a disk from 0.76 to 1.74 in mid-run. They weren't measured apart.

**Hot disks.** Some peers read 100 shards from one disk and 17 from the next. All nodes take the same bytes, so they changed disks in step, and what the dead disk held lay mostly
on one disk of each peer. Runs now have lengths that differ by node, and repair shuffles half a million objects at a time. A small store stays uneven, since a disk holds few runs.

**The window.** The first measure had backups take 1.8 times as long beside a repair, though repair's weight is a ninth. A host waits for all its nodes, so a busy disk has gaps. At each gap
backups lost their place, and repair's lead was forgiven. Backups now keep their claim for as long as their last write took. In a test of the schedule alone, a host that pauses for 20 ms after each
write got 77% of its rate before, and gets over 87%. The benchmark had a fault too: its hosts began while the node had no disk, and wrote a part again.

**Least protected first** held only between passes. Objects that a second failure had left worse off were skipped until the pass ended, days later. A round now ends early for them.

## Results

On one quiet machine with 32 cores, three runs side by side, one run each. The disks are five times as slow, and the lost one held 0.8 to 1.1 GB. A run lasts 8 to 18 s, of which 2 to 8 go on
loading the new disks, beginning and ending. The slope comes from reports that are a second apart, so it is rough.

`cairn-lab disks --nodes 12 --code 8+3 --modelled-nodes 12 --disks 4 --disk-gibibytes 4 --slowdown 5 --stored-megabytes 7200 --hosts 0 --lose disk [--capped]`

| Nodes, disks of each, code | Lost | Capped: whole; mid-run | Modelled: whole; mid-run |
|---|---|---|---|
| 12, 4, 8+3 | A disk | 1.3; 2.0 | 1.1; 1.7 * |
| | A disk, replaced at once | 1.5; 2.8 | |
| | A node | 3.0; 3.9 | 1.3; 1.9 * |
| 8, 6, 4+2 | A disk | 1.8; 3.2 | 2.0; 3.4 |
| 12, 8, 8+3 | A disk | 2.3; 2.1 | 1.9; 3.7 |

\* Before runs differed in length, and with 0.5 GB.

On the twelve machines with four disks, also before that change: a replaced disk 1.5, and 2.2 in mid-run; a node 2.6, and about 3. Backups of 48 hosts took 10.7 s beside a repair, and 9.7 s alone.

On modelled disks the window is still a little over its goal of 20% longer. Six nodes of three disks at 4+2, four times as slow, with 18 hosts of 100 MB, in alternating runs on a busy machine:

| Seconds beside a repair; alone | | | |
|---|---|---|---|
| Before | 8.9; 5.9 | 7.9; 6.6 | 7.3; 5.7 |
| After | 7.5; 6.0 | 6.9; 5.7 | 7.1; 5.9 |

These hosts begin when the repair has all its shards in flight, which a long window meets only once.

## A deeper queue

Repair handed a disk four reads at a time, so that backups could overtake. It now hands over 32 if no backup or restore has used that disk for two seconds. With 48 modelled disks and a lost node
(`--slowdown 8 --stored-megabytes 3000 --disk-gibibytes 2 --lose node`), two alternating runs went from 1.23 and 0.97 times a disk's rate to 1.54 and 1.60. The runs took 9 to 15 s, so their slopes say little: 2.6 and 1.2 before, and 3.9 and 5.5 after.
The goal of 3 isn't shown. The first backup after a pause may wait for those 32 reads.

## Not built

- **Reading in the order of the disks.** A night's shards lie in runs, so a helping node that rebuilt neighbours together could read at perhaps 80% of a disk's rate, for 3.9. It needs each shard's place from the peers.
  Only small clusters gain, since a large one has disks to spare.
- **Giving slots away during the repair.** A node that has lost one disk of four gives up a quarter of its slots afterwards. Doing so at once would lift the bound on writing by a third,
  but would move data for every disk that is replaced within the hour.

## A wrong answer that this found

A moving slot counts if its old and its new node are whole. An old node that lost a disk looked only at the slots that it kept, and the new one was "only filling". So `status` gave
one loss more than the shards not yet copied could bear. The old node now asks the others about what it lacks of those slots, until it has once been whole.
That covers committed objects. An open backup's shards in such a slot are rebuilt by the new node, but aren't counted as missing on the old.
