# Rebuilding a node

## The problem

A full node of the target was projected to take 50 to 70 hours, against a floor of 5 for all 468 disks. Only its 20 neighbours on the ring are read, and moving bytes was a sixth to a third of their heads' time.

## The heads' time

`cairn-lab disks --nodes 12 --code 8+3 --modelled-nodes 12 --disks 4 --disk-gibibytes 1 --slowdown 8 --stored-megabytes 3600 --hosts 0 --lose node`

Each row is one run of 13 to 15 s on a very busy machine, so its slope is rough. The floor is 50 ms of the heads for each MB rebuilt, and 4.4 times a disk's rate. The heads' time includes the disks' own probes and tables, which weigh much in so short a run.

| | Heads' ms a MB | Seeks a MB | Flushes a MB | Mid-run, in a disk's rate |
|---|---|---|---|---|
| Before | 177 | 17.7 | 3.5 | 2.3 |
| One disk takes rebuilt shards until they make a batch, and they wait up to 2 s for its sync | 170 | 16.8 | 3.0 | 3.1 |
| And the busiest source is spared, with 128 MiB of reads in flight instead of 96 | 147 | 15.2 | 2.7 | 2.7 |
| And one node rebuilds each run of eight neighbours at once (not kept) | 145 | 15.5 | 2.2 | 3.5 |

**Reading in order gained nothing that we could measure.** We had guessed that a writer's consecutive packs lie side by side. But a writer that is in a hurry has its shards spread over each node's disks, and others' shards lie between those of one that isn't.
Each peer also has its own order. What does shorten seeks is a deep queue, so a helping node's reads in flight now grow with its disks, from 8 to 32 a disk on a node of twelve.

**Sparing the busiest source.** A rebuild reads nine of ten shards. A node's nearest neighbours share ten of its eleven groups, and served 9.1% of the reads each. Always leaving out the busiest brings that to 7.2%, by calculation.
A helping node leaves out the one from which it awaits the most replies.

## On 22 nodes

Here a node has all its 20 neighbours. The command is the same, with `--nodes 22 --modelled-nodes 22`. Each row is one run.

| | Disks of a node; slowdown; MB stored | Whole run; mid-run, in a disk's rate | Flushes |
|---|---|---|---|
| Before | 1; 4; 4,000 | 0.35; 0.51 | 548 |
| After | 1; 4; 4,000 | 0.44; 0.82 | 371 |
| After | 1; 32; 1,500 | 0.27; 0.26 | 701 |
| After | 4; 32; 6,000 | 1.10; 5.0 | 2,562 |

The whole run's rate grows with a node's disks: the third row predicted 1.08 for the fourth. But at that slowdown most flushes are the disks' own probes, and the slopes disagree. By the second row, a node of twelve disks and 165 TB is projected to take
23 to 43 hours, where the first gives 37 to 55. No larger run has checked those figures.

## Rings

With several rings, a node shares groups with more others. The best that we found takes the first ring's nodes in strides, each stride chosen so that the closest pair of nodes shares least. Shuffling by a hash gave 6.4% with four rings, and choosing
each seat greedily 5.3%. The commit "Spread groups over up to four rings" has the strides, and the next takes them out again.

These figures are computed for 40 nodes of 12 disks in five racks, at 8+3. Data is lost if four nodes of one group lack a shard at once.

| Rings | Busiest node's share of the reads | Sets of four nodes that share a group | Loss a year by independent failures | Loss in an event that kills each node with a chance of 1% | The same for each disk, at 0.1% |
|---|---|---|---|---|---|
| **1** | 9.1% | 5.3% | 5e-8 | 4e-5 | 9e-5 |
| 2 | 6.4% | 10.5% | 4e-8 to 9e-8 | 9e-5 | 2e-4 |
| 3 | 5.5% | 15.6% | 4e-8 to 1e-7 | 1e-4 | 3e-4 |
| 4 | 4.8% | 20.1% | 3e-8 to 1e-7 | 2e-4 | 3e-4 |

Independent failures assume that 2% of nodes and of disks die a year, and that with one ring a node takes 25 hours and a disk 6. The lower figure has a disk's repair gain as much as a node's. The higher has it gain nothing, as when its own node's writing binds.

**One ring stayed at first.** Four would make a node's repair 1.9 times as fast, hardly change the risk from independent failures, and multiply by 3.6 that from simultaneous ones.
But with one ring the busiest neighbour reads 108 TB, which takes its disks 12.4 hours at their sequential rate, and 24 with a seek for each shard.

## One pattern in place of a stretch

Rings spread the reads badly for what they risk, since each ring still has near neighbours. What matters is how many groups two nodes share. So there are still 40 groups, each the last moved on by one seat, but the eleven
seats of the pattern lie at distances that recur as seldom as they can. Two of 40 nodes then share four groups at most, where neighbours shared ten. Each group has as many nodes of each rack as the stretch had, so a rack's or a site's loss is borne as before.

| Option | Busiest node's share of the reads | Verdict |
|---|---|---|
| Partial sums along a chain of sources | 7.3% | They spare links, and it is the disks that bind. The rebuilt shards were spread over all other nodes already |
| Read eight shards where parity has been proved | 6.6%, of a ninth less | Not built. It gives 20 hours, and drops the comparison of rule 27 |
| A code whose repair reads parts of shards | | Not built. It saves a quarter of the bytes and none of the seeks, and is a new format |
| Four rings | 4.8% | A fifth of all sets of four share data |
| **The pattern** | **2.9%** | A seventh do |

Only racks of one size that have twice the code's width of nodes between them get a pattern. Giving one to fewer filled the nodes of racks of 10, 10, 9, 7 and 4 unevenly, by 27%. Such a cluster keeps its stretches.

### The risk

These are computed for the same cluster, from the groups that the code makes. A node's repair takes 24.4 or 9.7 hours, and a disk's six with either.

| | The ring | The pattern |
|---|---|---|
| Sets of four nodes that share a group | 5.3% | 14.3% |
| **Loss a year by independent failures,** with the least protected objects rebuilt first, as they are | 1.3e-8 | **3.5e-9** |
| The same if repair went in any order, as in the table above | 5e-8 | 9e-8, or 9e-9 if a disk's repair gains too |
| **Loss in an event** that destroys each node with a chance of 1%; each disk with 0.1% | 4e-5; 8e-5 | **1e-4; 2e-4** |
| Sets that may share a group once one node's slots have moved to all others | 19% | 53% |

For the second row we summed over all orders of four failing nodes or disks. What two or three of them share is exposed until it alone has been rebuilt, plus half an hour to give a node up, or twelve minutes to notice a disk.
The pattern gains there because three nodes share one group at most, and not up to nine.

**So it is a trade.** Independent failures lose data a quarter as often, and simultaneous ones 2.7 times as often, but less each time. Unless such events are rarer than one in ten thousand years, they are the larger risk with either design.
We chose the pattern, since it meets the goal with less of that risk than three rings have. Each change of the number of nodes also begins new groups, which adds to the sets for as long as the old ones hold data. That isn't computed.

### Figures

`cairn-lab disks --nodes 40 --code 8+3 --modelled-nodes 40 --disk-gibibytes 1 --slowdown 8 --stored-megabytes 12000 --hosts 0 --lose node`, with `CAIRN_DISK_TRACES`

One run on a very busy machine rebuilt 408 MB. Its busiest source served 3.5% of the reads. For the seven seconds in which all disks had work, they were 84% busy, and read for 329 MB a second at their full speed.
That is 88 ms of the heads for each MB, of which 45 move bytes. Twelve disks on each node are **projected to take 12.5 hours** for 165 TB, with the writing, and about 14 beside the windows.

The ring, with 9,000 MB stored, rebuilt 303 MB in 23 s: 0.52 times a disk's rate, against 0.91. Its busiest source served 7.7% of the reads, and its middle 16 s project to 29 hours.

Neither projection has predicted a larger run. The whole of the pattern's was in flight at once, and with its start and its end it took 18 s, which would give 21 hours. A run with four disks on each node would need 50 GB to reach a steady state.
A helping node now reads 64 MiB at once for each disk, and no longer 32, which is nearer to the 96 of this run. That wasn't measured by itself.

What binds now is the seek for each shard of 1 MiB. Collection's shards have 4 MiB, so an aged store should do better. The model also takes such a shard as two requests, where a disk would take one.
