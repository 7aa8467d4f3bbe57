# A host's night, and the window that follows from it

## The problem

Version 0.2.0's headline came from hosts of 100 MB whose own disks were fast. The target's host has 200 GB and a million files on a spinning disk. On a modelled
one, prototypes' runs had Cairn at six to seven times the disk's floor and slower than restic, and projected a window of 5 hours where the nodes need under one.
The cures have their own entries: [disk order](disk-order.md), [wide reads](large-reads.md), [signatures](signatures.md) and [changed ranges](changed-extents.md).
Those were timed on an overloaded machine. This entry has their sum on a quiet one, and says how the headline was chosen.

## Method

A virtual machine with 32 cores that ran nothing else, with release builds. The modelled disk mostly waits, so up to eight runs of `cairn-lab night` went side by side, each under
`unshare -m taskset -c` on four cores of its own. They share memory bandwidth, and the clock stayed within 0.7 s of the head's time on Cairn's ordinary nights. Each run drew a new seed.
"Before" is `c5ab10f`, which has the benchmark and none of the cures, and "after" is `ae8cfa2`. They took turns. Every backup was restored and compared, and no run failed.

| Seconds, each run | Before | After | Its floor | restic |
|---|---|---|---|---|
| Cold, ext4 | 39.3, 38.0, 37.4 | 10.0, 9.6, 9.2 | 6.8, 6.7, 6.7 | 46.3, 43.7, 42.5 |
| Cold, XFS | 66.8, 65.9, 67.4 | 13.0, 12.1, 12.1 | 7.6, 7.3, 7.4 | 52.5, 52.4, 51.5 |
| In use, ext4 | 41.7, 41.2, 40.3 | 9.4, 9.4, 9.8 | 6.6, 6.8, 6.6 | 46.6, 43.5, 43.5 |
| In use, XFS | 65.6, 66.2, 67.1 | 14.2, 14.2, 12.4 | 8.1, 8.1, 7.3 | 55.9, 54.8, 52.3 |
| Crash, ext4 | | 16.8, 17.1, 16.2 | 11.6, 11.7, 11.5 | |
| Crash, XFS | | 19.7, 19.0, 20.2 | 11.0, 11.1, 11.1 | |
| Tables alone, ext4 | | 7.3, 7.7, 7.7 | 6.0 | 8.0, 8.5, 8.1 |
| The same with the record of writes, night 29 | | 3.8, 4.0, 4.0 | 2.0 | |
| The same on Btrfs, night 29 | | 8.6, 8.8, 9.1 | 3.9, 3.8, 3.9 | |
| 250,000 files alone, ext4 | | 8.2, 7.6, 7.1 | 2.6, 2.7, 2.6 | |

The release's code, `ed8d59c`, was then timed in the same way, with version 0.2.0 (`7ef84b7`) on other cores at the same moment. The two sets weren't alternated, and XFS's floor had
fewer seeks in the second, so not all of the difference between them need be the code's.

| Seconds, each run | 0.2.0 | 0.3.0 | Its floor | restic |
|---|---|---|---|---|
| Cold, ext4 | 42.0, 39.6, 39.4 | 9.2, 9.0, 9.1 | 6.8, 6.8, 6.6 | 42.6, 44.0, 37.7 |
| Cold, XFS | 66.7, 63.1, 65.9 | 11.2, 10.9, 10.9 | 7.3, 7.2, 7.2 | 50.5, 50.7, 51.0 |
| Tables alone, ext4 | 35.1, 30.1, 33.7 | 7.1, 7.4, 7.1 | 6.1, 6.0, 6.0 | 8.6, 7.9, 7.9 |
| Tables alone, XFS | 33.2, 32.3, 34.0 | 6.8, 6.9, 6.9 | 5.7, 5.7, 5.8 | 8.0, 7.8, 8.0 |
| With the record of writes, night 29, ext4 | | 3.5, 3.6, 3.7 | 2.0 | |
| The same on XFS | | 3.3, 3.4, 3.3 | 1.9 | |
| Btrfs, night 29 | | 8.9, 8.9, 9.1 | 4.1, 3.9, 4.0 | |
| 250,000 files alone, ext4 | | 7.5, 6.9, 7.0 | 2.7, 2.7, 2.6 | |

## Against the aims

| Aim | Measured | |
|---|---|---|
| 1.6 times the floor | ext4 1.32-1.38; XFS 1.51-1.53. In the first set, XFS 1.64-1.71 | Met by the release |
| The same with the tables in use, first set only | ext4 1.38-1.48; XFS 1.70-1.75 | **Missed on XFS** |
| 0.4 of the fastest peer's time, and a quarter of its bytes | 0.20-0.26 of restic's time, and 0.04-0.05 of its growth | Met beside restic. rustic and bupstash weren't run; the prototypes' runs had both slower |
| 1.7 times the floor after a crash, first set only | ext4 1.41-1.46; XFS 1.71-1.82 | **Missed on XFS** |
| Changed ranges: 1.5 times their floor, and 3.5 on Btrfs | ext4 and XFS 1.7-1.9; Btrfs 2.2-2.3 | **Missed on ext4 and XFS** |
| A window of 1.4 hours, and 0.7 with changed ranges | 1.2-1.3; 0.6 | Met, as a projection |

## How to project

| Option | Verdict |
|---|---|
| Scale the whole night by the host's size | The target has 16 times the files but 90 times the tables, so one factor is wrong for either |
| Run a full-size host | The model's image lies in memory, and 200 GB don't fit |
| **Seconds for a million files, plus seconds for each GB** | Chosen. The tables alone give the second, and the rest of a whole night the first |

The first is a small difference of two medians: 2.0 s on ext4, where the runs' ranges allow 1.6 to 2.1. It gives 32 s for a million files, and the 250,000 files gave 28.
For 0.2.0 it is too noisy to trust, and its window of 5.8 to 6.5 hours is longer than the prototypes' 4.9 to 5.2. With 100 GB the tables are nine tenths of the night, so the window rests on the better figure.

What the projection leaves out: unequal hosts, other work on the host's disk, a real disk's slower inner tracks, and tables older than five nights or changed more densely.

## What the figures say

- **The gain over restic is in the small files.** On tables alone Cairn is only a tenth or so faster, and Cairn's gain is in bytes. So a night that is 4.7 times as fast becomes a window that is twice as fast.
- **The bottleneck is now the large files' bytes,** at 1.2 times the floor. The signatures are a tenth more to read. Only changed ranges go below that.
- Small files are still 2.6 times their floor. At 250,000 files the head is busy for 4.9 s of 7.0, and the processor for 8.4.
- Signatures store more than the cached bases did on these early nights: 5.7 MB against 2-3 for the tables alone.
- Tables that were just written no longer cost anything on ext4. On XFS the two slower runs also had the higher floors, so their seeds explain a part of that.
- On SSDs the window of tiny hosts is level. A first backup of `/usr/share` is a fifth faster in 17 MiB more. A night with 1% of it changed went from 0.20 s to 0.26, and the cause wasn't traced.
