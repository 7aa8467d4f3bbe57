# Collection that keeps up beside backups

## The problem

A round counted open backups, not their load. Beside more backups than nodes, even idle ones, a worker copied one pack and rested nine times as long, however many disks it had.
With 4,000 servers that condition holds all day, and 40 workers were projected to copy 17 of the 100 TB that a day needs. Each batch also read the whole index, and the target has at least five
batches a round, since one holds four million packs. A node that stayed away for half an hour cost the round all its marks.

## The floor

To copy a megabyte at 8+3 from packs that are two thirds live, the disks read 1.7 MB and write 1.4. That is 15 ms of the heads, and about 28 ms with one seek for each shard of 1 MB. So a disk can copy 36 MB/s at best.

## The pace

`cairn-lab disks --nodes 12 --code 8+3 --modelled-nodes 12 --disks 2 --disk-gibibytes 1 --slowdown 6 --stored-megabytes 1800 --collect --hosts 6 --megabytes 100`

The round runs beside 13 idle backups, and six hosts send as fast as the disks allow once it is copying. Each row is one run on a very busy machine. Rates are scaled to the disks' full speed.

| | MB/s for each disk | Heads' ms a MB | Seconds of the window beside it; afterwards |
|---|---|---|---|
| Rests of nine times the work | 2.9 | 86 | 8.1; 4.9 |
| No rests, so that only the disks' queues protect backups | 11.4 | 76 | 11.0; 6.9 |
| And copies wait up to 250 ms to share a sync | 12.2 | 75 | 11.6; 9.3 |
| **And it gives way while backups wait for the disks,** two runs | 16.2, 16.8 | 59, 59 | 5.3; 4.6, and 6.3; 4.6 |

The heads' time includes the window's, the mark's and the sweep's. The second and third rows had a limit of 8 MiB/s a disk, which slowed disks never reach, and shared their cores with more other work than the last.
Sharing syncs gained less than the runs' spread. At 16 MB/s, 480 disks are projected to copy 100 TB in 3.6 hours and 200 TB in 7.2. No larger run has checked that.

**The disks' queues alone don't protect a window.** We expected them to, since collection has a seventeenth of a disk that backups use. But a host waits for the slowest of eleven disks, and comes to each only now and then.
So it nearly always finds a disk on which backups have no claim, with collection's reads and a sync ahead of it.

**What is built.** A host already says when it waits for the disks: its full packs then have no patience. A node notes that, and its worker gives way only while such shards arrive and more backups are open than there are nodes.
Even then it keeps to the rate that pays the round's debt by three quarters of its deadline. Copying faster than that earns up to ten minutes of credit, so a round that is ahead stands still for a whole window.
Marking rests as before, but only for the first quarter. A worker's reads and writes in flight grow with its disks.

**A wrong guess.** Windows were still 16 to 35% longer, and we blamed only what was in flight when they began. But with one disk a node, windows of 8 s were 31 and 33% longer, and one of three times the bytes took 29.5 s, where 24.6 were due.
The disks' logs showed reads all through it. A round that had no credit yet kept to its least rate, of 1 MiB a second for each disk. That is 6 to 9% of the heads' time, and six times as much on the benchmark's slowed disks. The least rate is now a quarter of that.
A round that owes more keeps to its debt as before, so the 200 TB aren't affected. The short window gained little: it took 10.3 and 10.6 s, for 10.7 and 11.0 before, and 8.2 to 10.0 alone.
The long one wasn't run again, so the goal of a tenth hasn't been shown. The command was that above, with `--disks 1 --disk-gibibytes 2 --stored-megabytes 1500 --megabytes 200`.

## One pass over the index

The first plan keeps the entries of every chunk that lies in any of the round's victims. Later batches read those, and the segments that are new. At the target that is projected to be a twentieth of the index, or 4 GB on each node.
Consolidation during the round makes old entries new again, so a batch may still read part of the index. No time was measured; a test counts the passes.

## Deputies

Each worker copies another's bookmark. If that one stays away, the deputy loads both into its one share, and takes both places in the roster. That needed no change to any step, since every set is a union.
Handing the range out among all workers would be evener, but would need the bookmark cut by range and sent to each. A deputy stands in only for a node that doesn't answer, because one that answers without the bookmark may have
heard that the round is over.

## What still stands in the way

- A window of eight seconds is still about a quarter longer. It pays once for the reads and writes that are in flight when it begins. That is calculated at about a second of each disk at the target.
- A bookmark is written and copied whole each time, though the marks don't change while a round copies. Saving may take a quarter of a round's time.
- A worker nominates 500,000 packs at most. That is 160 TB a round at the target if the packs are a host's, and more if collection wrote them.
- A deputy has twice the work until the round ends.
