# A backup's memory

Goal 7 allows 128 MiB on two cores and 256 MiB on any number. The first backup of the Linux tree took 637 MiB on
32 cores, although the budgets in the code added up to less than 200.

The guess was the allocator, and that was half of it. Peak MiB of one run each, one node:

| Step | Linux tree, 32 cores | 2 GiB of random data, 32 cores | The same, 2 cores |
|---|---|---|---|
| At first | 637 | | |
| One malloc arena; four | 364; 386 | | |
| Fixed `mallopt` thresholds, four uploads, 32 MiB of content | 273 | 770 | 331 |
| The same without `mallopt` | | 1,198 | |
| And sealing waits for an upload slot; shard buffers reused | 326 | 407 | 144 |
| The same with `mallopt` | 276 | 377 | 145 |
| The same with 4 MiB packs, without `mallopt` | 301 | 331 | |
| **And batch and pack buffers reused; 16 MiB of content; 16 readers** | **198** | **186** | **85** |

Random data showed the other half: a task that filled a pack waited for an upload slot while it held only its own
megabyte of the budget, so 32 full packs could queue. Text hid this, because it fills packs slowly.

What remained was glibc keeping each thread's high-water mark. Fixed thresholds return the memory, but then every
byte sent is faulted in again: 811,000 faults for the 2 GiB, against 54,000 with reused buffers. Building packs
from pieces, without a copy, was also tried; the pieces stayed behind in the arenas of the threads that sealed them.

## Pack size

With 2, 4 and 8 MiB packs the 2 GiB took 5.0, 4.7 and 3.4-5.2 s on a loaded machine, which is no measurable
difference. Smaller packs saved 25 to 75 MiB until the buffers were reused. 8 MiB stays, since halving it doubles
the shards that every node tracks and repairs.

## Ten million files

A million directories of ten files, a tenth of them 400 bytes long and the rest empty:

| Peak MiB | 32 cores | 2 cores |
|---|---|---|
| First backup | 291 | 144 |
| With tree packs in reused buffers too | 236 | 132 |
| **And half the recent ids and unpublished entries** | **223** | **98** |
| Unchanged; and with the cache deleted | 88; 114 | 89; 104 |

The unchanged runs hold the file cache's table of places, about 50 MiB for a million directories. It grows with
the number of directories, so a host with several million would pass the goal. So did the first backup of a single
directory of five million names, at 262 and 194 MiB, measured before the last two steps: it also holds a 32 MiB
page of sorted names.
