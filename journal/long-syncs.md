# Syncing a busy disk seldom

## The problem

In [the window on many machines](where-the-windows-time-goes.md), the disks were two thirds busy while they took in 39% of their sequential rate. We logged each transfer of the modelled disks under `cairn-lab node-share`.

- A sync costs three seeks and a turn of the platter, about 45 ms. It came after 32 to 52 MiB, which take 170 to 270 ms.
- A batch that found the journal's file full waited for the sync under way, and then made the next itself. Nothing was written to the volume meanwhile, so the disk stood idle afterwards.
- Once 24 MiB had queued up behind that wait, the batch went without the journal, at the cost of two syncs.
- A table cost about 200 ms for each 512 MiB.

## The design

The journal changes files apart from syncing. One thread syncs for as long as a file is due, and a batch waits only for the sync that is under way. Batches are cut to what the journal takes.

From level 7 a file is due after up to 96 MiB, or what the disk synced in 750 ms at its last rate, so that a slow disk still answers before its writers give up. A start doubts 264 MiB of a volume that has a journal's flag,
where 0.6.0 doubts 128. What is acknowledged, and when, hasn't changed. A disk whose journal is due again before its sync has ended counts as having that backlog, so another disk joins in before any shard waits.
A table follows each GiB, so a start after a crash may scan that much.

## Figures

`cairn-lab node-share --nodes 11 --code 8+3`, on a very busy machine, with the SSD in memory. Each figure is one run, and the builds alternated.

| | Before | After |
|---|---|---|
| Saturated (`--disks 2 --megabytes 2000 --stored-megabytes 300`): percent of the heads' time that moves data; MB a second of 400 | 80; 300 | 84; 316 |
| Four saturated disks (`--disks 4 --megabytes 4500 --stored-megabytes 600`), twice: MB a second of 800 | 502, 467 | 643, 602 |
| The percent of the heads' time that moves data; the percent busy | 79, 78; 79, 75 | 84, 82; 96, 92 |
| The node's processor seconds for a GB | 2.6, 3.1 | 2.6, 2.5 |
| At the target's pace (`--disks 2 --megabytes-a-second 96 --megabytes 800 --stored-megabytes 200`): that percentage; flushes | 74; 68 | 83; 39 |
| A shard's time at the 99th percentile at that pace, ms | 52 | 15 |

The runs with two disks still had a table for each 512 MiB. The changes were measured only together, and not with twelve disks.

## What stands in the way

- Each sync still costs 45 ms, which is 8% at 96 MiB. Longer files would cost a start more memory, and a waiting batch more time.
- A snapshot's record is acknowledged only once a note on the disk itself is synced. That is some 1,650 notes for a node in a window of the target, or up to 6% of its disks' time (calculated), and `node-share` sends none.
  Keeping the note on the SSD would miss a volume that is cut short when the SSD goes back in time too, so it stays.
- A saturated node now sends all shards through its journal, where large batches went round it. That costs the SSD more writes, and the node a copy.
