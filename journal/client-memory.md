# A backup's memory

The goal allows 128 MiB on two cores and 256 MiB on any number. The first backup of the Linux tree took 637 MiB on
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

## A cold first backup on two cores

It had grown to 129-135 MiB. The scout's changes and bins were the suspects, but a heap profile showed the same peak without the scout. A cold walk
has sixteen threads on any machine, and their outboxes held 30 MiB. Packs and their shards held 54 MiB with one node, and 76 at 4+2.

These are development builds, whose own pages are 24 MiB of each figure, at a load of 60 to 120. The source was a freshly mounted ext4 on a loop device in memory, not a
modelled spinning disk. The scout didn't come in where we looked, so its smaller spools and bins were made at the same time but **not measured**. Each figure is one run.

| Peak MiB | A million files of 400 bytes, one node | Ten million, a tenth with content, one node | 130,000 of up to 20 KB, 4+2 |
|---|---|---|---|
| Before; and with the scout forced | 139, 142; 137 | 145 when stopped; 152 | 142, 150 |
| The threads beyond two send quarter batches | 127, 139 | 130 | 136, 138 |
| And glibc's thresholds fixed at 1 MiB | | | 158 |
| **Or at 128 KiB** | **110** | **118** | **127, 127, 141** |

The excess has no script in `dev/open-bugs`, since nothing light enough for CI showed it. With six nodes, and only the files' content dropped from the cache, one run each peaked at
91 MiB for 20,000 files of up to 30 KB, 108 for 60,000 of up to 20 KB, and 102 for 130,000 of up to 12 KB.

The thresholds were set through glibc's environment variables for these runs. They make up to twice the page faults, but two runs each showed no more processor time: 1.20-1.28 s against 1.23-1.52
for 400 MB of new data, 0.43-0.49 against 0.46-0.49 for its reread, and the same for an unchanged tree.

**The limit was still missed at 4+2,** where four pack buffers and three sets of shards were in memory. A release build on the table's last case, with six nodes and a load of about 100, peaked at 122-124 MiB in seven runs and at 142 in one.

Packs of 5 MiB on two cores were built ("Make smaller packs on two cores"), and peaked at 104-114 in twelve runs. But the simulation's slow link was then no longer found, in
`uploads_that_are_under_way_leave_a_node_as_soon_as_it_is_found_slow`. Why wasn't traced, and the change was undone. Trying sizes until that test passed would have shown nothing.

## Small packs of trees

A trace of the mappings at the peak showed three pack buffers. One is the trees', which fills slowly beside the others. On two cores it now closes at 1 MiB, and the packs of data stay as they are.
A cold first backup of 130,000 files of up to 14 KB at 4+2 took 139-148 MiB in six runs before, and 121, 122, 124 and 130 after. Those builds had no link-time optimisation, and 39 MiB
of the peak were the program's own pages, where the release of 0.4.0 has 25. A release build wasn't measured. The cost is up to eight times as many packs of trees in a large first backup.
