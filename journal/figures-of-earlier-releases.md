# Figures of earlier releases

These were measured before 0.5.0. [The manual](../docs/performance.md) has today's figures.

Figures marked ‡ are of 0.4.0 at commit `a9156370`, from [three runs in turns with 0.3.0](what-the-fixes-cost.md) on an otherwise idle machine with 32 cores.
The others are of 0.3.0 or of the commit that is named. The commands are those of `cairn-lab`, and all spinning disks are modelled.

## The window at 400 TB

**Projected.** 2,000 equal hosts back up, 300 at once. Each has 200 GB and a million files on a spinning disk, and together they store 8 TB a night
on 48 disks at 8+3. **The hosts' disks bind, at about 1.3 hours** if half of each host is in large files that change every night.

A host's night is its seconds for a million files, plus its seconds for each GB of such files. The window is 2,000 / 300 nights. Pairs are ext4 / XFS.

| | A million files, s | Each GB, s | Window with 20 GB, hours | With 100 GB |
|---|---|---|---|---|
| **Cairn** | 45 / 94 | 6.2 / 5.9 | 0.3 / 0.4 | **1.2 / 1.3** |
| Cairn with `cairn-writes.service` | 45 / 94 | 2.6 / 2.5 | 0.2 / 0.3 | **0.6** |
| restic | 692 / 817 | 7.1 / 7.2 | 1.5 / 1.8 | 2.6 / 2.8 |
| Cairn 0.2.0 | 94 / 519 | 30 | 1.3 / 2.1 | 5.8 / 6.5 |
| Floor: changed files | 28 / 56 | 5.5 / 5.1 | 0.3 | 1.1 / 1.0 |
| Floor: changed pieces | 28 / 56 | 1.7 / 1.6 | 0.1 / 0.2 | 0.4 |

The seconds for a GB are those of [large files alone](#large-files-alone), and the others those of [a million files](#a-million-files). Version 0.2.0's are scaled from 63,000 files.
A host that is larger than the others makes the window longer. The million files were timed on a busy machine, and their slowest nights, 61 / 101 s, give 1.3 hours too.

| If this alone bound the window | Hours | Floor | From |
|---|---|---|---|
| **The hosts' disks** | **1.2-1.3**; 0.6 with the service | 1.0-1.1; 0.4 | Above |
| The nodes' disks | 0.4-0.7 | 0.3 | 229 GB each, at [the measured shares](#the-nodes) of their rate: 80% for one new disk, 66% at 8+3, 60% when aged, and 46% at a night's pace |
| Twelve nodes' links of 10 Gbit/s | | 0.2 | 11 TB of shards |
| The hosts' processors, two cores each | 0.1 | | 38 s for a million files, scaled from [a host's night](#a-hosts-night), and 0.8 s a GB |
| The hosts' links of 1 Gbit/s | | 0.1 | 5.5 GB each |

With the service, the nodes' disks would bind as much as the hosts' do. No window was run with the hosts' disks, the nodes' disks and collection all together.

## A host's night

A hosting server has 63,000 small files (0.9 GB), of which 1% arrive each night and 1% are edited or deleted. It also has 1.1 GB of generated tables, in which 2% of the pages
change. Its fifth night is timed, with nothing in memory and each tool's cache on the same disk. Every timed backup is restored and compared.

A floor is the disk's time for all inodes and folders and the named data, read once in the order in which they lie.

These are release builds on four cores of a virtual machine with 32 cores of an AMD EPYC, which ran nothing but the benchmarks, up to eight side by side. Figures are medians of three
runs on new data, with the least and the most. Cairn has one node and one copy. restic 0.18 has its defaults and a local folder. rustic and bupstash were run only on [a million files](#a-million-files).

`night --tools cairn,restic --file-system ext4|xfs --nights cold|in-use|crash`

| Seconds | ext4 | XFS |
|---|---|---|
| **Cairn** ‡ | **8.4** (8.4-8.5) | **10.7** (10.6-10.7) |
| restic | 42.6 (37.7-44.0) | 50.7 (50.5-51.0) |
| Cairn 0.2.0 | 39.6 (39.4-42.0) | 65.9 (63.1-66.7) |
| Floor: changed files | 6.8 (6.6-6.8) | 7.2 (7.2-7.3) |
| Floor: changed pieces | 2.5 (2.5-2.7) | 3.2 (3.1-3.3) |

Harder nights follow. restic was timed at commit `ae8cfa2`, when an ordinary night took Cairn 9.6 / 12.1 s.

| Seconds | ext4 | XFS |
|---|---|---|
| With the tables just written: **Cairn** ‡ | **8.6** (8.5-8.6) | **9.6** (9.6-10.0) |
| restic | 43.5 (43.5-46.6) | 54.8 (52.3-55.9) |
| Floor: changed files | 6.6 (6.6-6.8) | 7.1 (7.0-7.1) |
| After a crash: **Cairn** ‡ | **16.3** (16.3-16.4) | **16.7** (16.6-17.3) |
| Floor: all files | 11.7 (11.6-11.7) | 11.2 (11.1-11.3) |

After a crash, or any restart except on ZFS, Cairn reads every file, which takes a host of 200 GB at least 17 minutes. restic trusts timestamps then, and has an ordinary night.

| An ordinary night, ext4 / XFS | Seeks | MB read | Processor, s | Peak, MiB | The store grows by, MB |
|---|---|---|---|---|---|
| **Cairn** ‡ | 453 / 1,351 | 1,214 / 1,226 | 3.1 / 3.5 | 75 / 78 | 11 / 12 |
| restic | 4,176 / 4,197 | 1,173 / 1,183 | 23 / 23 | 163 / 163 | 269 / 278 |
| Cairn 0.2.0 | 4,347 / 7,659 | 2,369 / 2,380 | 4.8 / 5.3 | 64 / 62 | 10 / 11 |

### A million files

This host has a million small files in 63,000 folders, scattered over the disk, and no tables. **The machine was busy,** so the head's time is the steadier figure.
These runs were [driven by a script](a-million-files.md#method), and weren't restored.

| Seconds by the clock, and of the head | ext4 | XFS |
|---|---|---|
| **Cairn** | **45** (up to 61); 37-38 | **94** (94-101); 88-90 |
| Its first cold night, before it has noted where the folders lie | The same | Up to 142; 136 |
| restic | 692; 636 | 817; 754 |
| rustic | 713; 603 | 851; 740 |
| bupstash | Stopped after 2,400 | Stopped after 2,400 |
| Floor: changed files | 28 | 56 |
| After a crash: Cairn | 230; 201 | 309; 270 |
| Floor: all files | 91 | 91 |

With 2 GB of tables too, one first cold night of `night --files 1000000 --shrink 4 --large-megabytes 2000 --history 1` took 36 / 115 s, where the floor is 19 / 35.
With 250,000 small files alone (`night --files 250000 --shrink 4 --large-megabytes 0 --history 2`), a night takes 5.8-6.1 / 10.0-11.1 s, and the first on XFS 17-19 ‡. The floor is 2.2 / 3.6.

A first backup of ten million files on such a disk peaks at 246 MiB on 16 cores (`client --nodes 1 --runs 1 memory --spinning DIR`). On two cores, a development build took 118 MiB for a like tree from a cold loop device to one node, and this release takes [122-142 for 130,000 larger files at 4+2](client-memory.md#a-cold-first-backup-on-two-cores) (eight runs), where the aim is 128.
A million files on a tmpfs take 95 MiB (89-101) on two cores at 4+2 ‡ (`client --runs 1 memory --files 1000000 --cores 2`).

### Large files alone

| `night --files 0 --nights cold` and | Seconds, ext4 / XFS | MB read | Floor: changed files; pieces |
|---|---|---|---|
| 1.11 GB ‡ | 6.9 (6.8-7.0) / 6.6 (6.5-6.6) | 1,151 | 6.1 / 5.6; 1.9 / 1.8 |
| The same with restic | 7.9 (7.9-8.6) / 8.0 (7.8-8.0) | 1,109 | |
| The same with Cairn 0.2.0 | 33.7 (30.1-35.1) / 33.2 (32.3-34.0) | 2,310 | |
| `--history 28 --watch-writes`, 1.16 GB ‡ | 3.0 (3.0-3.0) / 2.9 (2.7-2.9) | 185 / 189 | 6.1 / 5.9; 1.9 / 1.9 |
| `--history 28 --file-system btrfs`, 1.16 GB ‡ | 8.2 (7.9-8.2) | 188 | 7.5; 3.9 |

The last two read only what was written. The service needs the mount to last, so its rows find the inodes in memory. On Btrfs the tables lie in fragments by then, and [reading them whole](changed-extents.md#figures) took 17.7 s on a busy machine.
The service [changes the host's own scans and writes](changed-extents.md#down-to-the-goal) by under 5%.

A changed file that is read whole takes the processor 0.8 s a GB, whether it is cached, cold or shifted, and over a month (`reread`). That is 1.6 to 1.9 times [the floor](reread-cpu.md#beside-the-floor-on-one-machine).

### What a night sends

These are the bytes that a mean night adds to the store, [beside restic, rustic and bupstash](signatures.md#beside-all-peers), from one run each.

| Data | Of the best peer's | Command |
|---|---|---|
| Real PostgreSQL and MariaDB, their dumps and a disk image, under a quiet load | 0.09 | `added quiet-databases --megabytes 30` |
| The same where most pages change | 0.31 | `added databases --megabytes 8` |
| Generated tables, on their first three changes, with a cache of 2.5% of their size | 0.03 | `night --files 0 --large-megabytes 200 --history 1`, with `CAIRN_BASE_CACHE=5000000` |
| Mail, of which new messages are most | 0.89 | `added mail --hosts 3 --megabytes 30 --nights 28` |
| One upgrade of 15 Debian packages | 0.86 | `single OLD --then NEW` |

## Small fleets

Five hosts of 100 MB and more back up at once, to a store on a cold disk that is capped at 150 operations and 180 MB a second. Seven nights are kept. Times are medians of nights 26
to 28, with the least and the most, at commit `2b5881e`, with nine such runs side by side on 32 cores. Every night was restored and compared.

`cold web|mail|databases --tools cairn,rustic,restic,bupstash --hosts 5 --megabytes 100 --seed 7 --untimed-restores`

| | Web | Mail | Databases |
|---|---|---|---|
| The night's backups, s: **Cairn** | **0.85** (0.79-1.19) | **0.43** (0.37-0.46) | **1.22** (1.16-1.56) |
| rustic | 2.9 (2.8-3.2) | 2.3 (2.3-2.4) | 4.3 (4.3-5.3) |
| restic | 3.7 (3.6-3.7) | 3.7 (3.3-3.7) | 5.5 (5.3-5.5) |
| bupstash | 25 (25-27) | 34 | 15 (15-16) |
| Collection, s: Cairn; the fastest peer | 1.0; 4.6 | 1.3; 3.0 | 0.7; 2.3 |
| The store after night 28's collection, MB: **Cairn** | **666** | **618** | **986** |
| rustic; restic; bupstash | 740; 735; 1,203 | 570; 638; 2,617 | 1,721; 1,768; 1,654 |

**The night's backups now take 1.7 times as long as in 0.3.0.** With `--nights 5`, they take 1.41 s (1.30-1.43) for web and 0.78 (0.69-0.86) for mail ‡. Databases weren't timed again.

## Restores

Release builds on modelled disks, on a 32-core machine that ran four to eight of these benchmarks at once. The floor is the bytes at 200 MB/s. "Before" is commit `0d9a3e9`.

| A restore of | Seconds, each run | Floor | Before | `cairn-lab` |
|---|---|---|---|---|
| That host onto an empty spinning disk, ext4 ‡ | 14.4, 14.5, 14.6 | 11.4 | 15.9-16.4 | `night --history 1 --nights cold --restore` |
| The same on XFS ‡ | 13.9, 14.2, 14.3 | 10.9 | 15.8-17.1 | The same with `--file-system xfs` |
| 250,000 small files that were backed up from a cold spinning disk, from one cold disk | 20.9, 22.1; the disk works for 13.9 | 11.4 | 35.1, 37.1 | `restores --from-spindle --files 250000` |
| One customer's 1,500 of those | 0.56, 0.60, 0.63 | | 4.9 | The same |
| 22 hosts at once from one cold disk | 5.7, 5.9, 6.0 | 4.0 | | `restores --hosts 22 --files 2000 --large-megabytes 50 --steps many` |
| A host on night 7 from six nodes at 4+2 | 2.2, 2.2, 2.3 | 0.4 | | `restores --tools cairn:6 --disks 6 --files 40000 --large-megabytes 300 --nights 7 --steps host,folder,node-down` |
| One customer of it | 0.14, 0.15, 0.15 | | | The same |
| That host with a node down | 1.6, 1.6, 1.6 | 0.5 | | The same |

These restores peaked at 247 MiB at most. Each chunk also costs one read of 800 bytes from the index, on a node's SSD.

[A second restore](second-restores.md#measured) of a million unchanged files takes 4.9 to 5.8 s on four cores of a busy machine, where restic takes 48 to 61.

## The nodes

**These figures are from a busy machine,** mostly from one or two runs of development builds on four cores. Each link gives the method.

| Measure | Figure | Command |
|---|---|---|
| [Large backups](node-writes.md), as a share of a disk's rate | One disk 80-81%, and 60-62% on an aged file system. 6 disks at 4+2: 79%. 11 at 8+3: 66%. 96: 51%, since the batches are small | `disks --nodes 1 --code 1+0 [--aged]`; `--modelled-nodes` and `--slowdown` for more |
| Backups at a night's pace, as the share of the heads' time that moves data | 46-50% | `disks --nodes 11 --code 8+3 --disks 4 --hosts 16 --megabytes 160 --megabytes-a-second 32 --stored-megabytes 2000` |
| The scrub, likewise, flat out | 88-89% | `disks --scrub` |
| [Rebuilding a disk](rebuilding.md#results), in multiples of one disk's rate, once under way | 12 nodes of 4 disks at 8+3: 1.7, or 2.8 on capped disks if it is replaced at once. 8 of 6 at 4+2: 3.4. 12 of 8 at 8+3: 3.7. With their start and end, these runs of seconds give 1.1 to 2.0 | `disks --nodes 12 --code 8+3 --modelled-nodes 12 --disks 4 --slowdown 5 --stored-megabytes 7200 --hosts 0 --lose disk` |
| Rebuilding a node, likewise | 12 of 4 at 8+3: 1.9, or 3.9 on capped disks | The same with `--lose node` |
| Backups beside a repair | 10% longer on capped disks; 19-25% on modelled ones, which they keep busy | The same with `--hosts` |
| [A node of 240 TB](append-stream.md#memory-and-the-cold-start) | 5.9 GB and 10 s for its lists of shards | `cold-start --disks 12` |
| [Collection's copying](nightly-round.md#copying), for each byte taken in | 0.17-0.18 for web servers. Simulated at 400 TB: 0.5-0.6, and 1.2 for mail | `aging --hosts 3 --files 2000 --nights 90` |
| [A round's processor time](nightly-round.md#processor-time) | 7.0-7.7 s for 12 million chunks | `round --nodes 1 --chunks 12000000` |
| [A window in which one node of eight turns slow](slow-nodes.md#sound-nodes-under-load) | 7.9-9.5 s for its processor, link or disk, against 8.5-8.9 s if it dies. The small hosts' p99 is 3.6-5.1 s, against 3.7. On 22 machines with 300 backups, one run each: 20.3 s for a link and 27.3 for a processor, against 20.1 | `slow`; `crowd` |
| Ten times the backups at once | 28-48 MB/s with 300, against 58-59 with 30. On 22 machines, 900 backups at once took over 35 s, against 16 s with 30, and a node peaked at 397 MiB | `slow --faults none --hosts 300 --at-once N --mebibytes 4 --link-megabits 100`; `crowd` |
| [Hosts that a loss or an election didn't hit](bounding-a-loss.md#what-a-bystander-pays) | No more processor time, and none fails. With three nodes of twelve down they send 9% more | `loss --hosts 4 --files 400000 --entries 40000000` |
| [A node's memory](slow-nodes.md#memory-and-open-files) under 150 restores | 426 MiB | Through 200 Mbit/s |

## A day with 50 million packs

48 virtual machines of 6 cores held 53 million packs at 8+3, with 479 million tiny chunks and 62,000 snapshots (`day --help`). These are [one or two runs](a-day.md).

| Measure | Figure |
|---|---|
| A node's peak memory, with 12 million shards | 1.7-2.0 GB |
| The window of 2,000 tiny hosts | 1.3-1.5 times an empty store's, since each backup asks all 48 index servers: 0.15 s more for each |
| The hosts' work after a dead disk, an election or a lost pack | At most 6% more, and no backup failed |
| A first purge, until 1.7 million packs were retired | 4 minutes, and 2.4 core-hours. One node hadn't freed their space 3 minutes later |
| Repair of 3.1 million shards | Its rate at these counts is unknown. On one machine, with 5.7 million a node, it [begins within two seconds](bugs/repair-is-slow-to-start-at-scale.md#what-remained-for-a-lost-node) |

## Slow links

Over [links of 20 Mbit/s to 1 Gbit/s](slow-links.md#version-030) on one machine, Cairn moves 1.01 times the bytes, in 1.01-1.05 times plain TCP's time.
At 80 ms, a backup takes 1.1 times that time, and a restore 1.4-1.6.

## Watching a fleet

`watch --hosts N`: one node, and one job with one real, tiny run on each host, of which one in 20 failed. These are seconds, as the median and range of seven,
on six cores of a busy machine.

| | 2,000 hosts | 20,000 hosts |
|---|---|---|
| `cairn job list` | 0.05 (0.05-0.09) | 0.41 (0.32-0.63) |
| With `--json` | 0.11 (0.08-0.15) | 0.83 (0.73-1.06) |
| With `--failed` | 0.08 (0.04-0.10) | 0.41 (0.34-0.46) |
| `cairn job window` | 0.05 (0.04-0.07) | 0.37 (0.35-0.43) |
| A scrape of the leader | 0.02 (0.02-0.04), for 12,600 lines and 1.0 MB | 0.27 (0.23-0.32), for 122,000 lines and 9.4 MB |

With eight runs on each of 2,000 hosts (`--nights 8`), a development build took 0.07 for the list, 0.13 for the window and 0.05 for a scrape. Test restores add a line for each job.

## Hosts with SSDs

| `single /usr/share --runs 1`: 43,000 files, on four cores | Cairn ‡ |
|---|---|
| The first backup, s | 1.9 (1.8-2.0) |
| Its peak, MiB | 153 (138-156) |
| Unchanged, s | 0.14 (0.12-0.15) |
| 1% changed, s | 0.22 (0.22-0.30) |
| A restore, s | 2.2 (2.1-2.7) |

With 300 backups at once on one machine, 0.4.0 took four times as long as 0.3.0, since it [searched other processes' open files](what-the-fixes-cost.md#many-backups-on-one-machine).
These hosts have 150 files on average, and sizes that follow Zipf's law. They have shared packages, files of their own, media, logs and a database, and 3.5% changes each night.

`window --hosts 1000 --files 150 --history 1 --nights 2 --verify-every 50`, on all 32 cores:

| Seconds | Cairn ‡ | Cairn 0.3.0 | Cairn 0.1.0, [on another day](reread-cpu.md#tiny-hosts-a-miss) |
|---|---|---|---|
| The window of 1,000 hosts | 5.4 (5.1-5.5) | 1.3 (1.1-1.5) | 0.70-0.79 |
| The clients' processors | 152 (149-165) | 21 (19-23) | 14.3-14.8 |
| The node's | 4.8 (4.6-5.4) | 4.9 (4.7-5.3) | 3.9-5.3 |

## Many snapshots

Seconds, as the median of three runs with the least and the most, from `finds --nodes 3 --hosts N --cores 4-7 --dir /dev/shm`. The nodes and the command shared four cores with other work.
Each host has 28 snapshots of 100 tiny files, in 93 distinct tree chunks that lie in one pack, in memory. A real host has more listings and slower disks, so name it with `--host`.

| | 56,000 snapshots, 2,000 hosts | 560,000, 20,000 hosts | 560,000 with the first one's trees (`--snapshots 280`) |
|---|---|---|---|
| `host usage` | 0.03 (0.02-0.03) | 0.24 (0.15-0.26) | 0.03 (0.03-0.04) |
| `find file0 --host host7` | 0.02 (0.02-0.02) | 0.02 (0.02-0.04) | 0.01 (0.01-0.01) |
| `find /srv/folder3/file0`, in all hosts | 1.6 (1.5-1.7) | 17.0 (16.5-17.7) | 4.5 (4.4-4.9) |
| `find '*.pdf'`, which reads every listing | 2.8 (2.7-2.8) | 19.8 (15.7-24.5) | 4.6 (4.3-4.9) |
| `snapshots`, for comparison | 0.64 (0.57-0.66) | 5.7 (5.7-5.7) | 4.7 (4.4-5.4) |

## Figures of earlier versions

These weren't measured again. This page as of commit `7ef84b7` has their methods and ranges.

### Version 0.2.0

Two runs of [the small fleets](#small-fleets):

| Against the faster of restic and rustic | Web | Mail | Databases |
|---|---|---|---|
| Restoring a host | 2.9-3.0 times as fast | 2.2-2.4 | 1.2-1.4 |

| On a busy machine | Figure |
|---|---|
| [The tenth host with the same content](reuse-by-digest.md) | 0.3-1.7% of its size on the wire |
| [One backup of `/usr/share`](small-files.md) | 1.02 times restic's space |

### Version 0.1.0

On SSDs, on a virtual machine with 32 cores or on a cluster of 2-core ones.

| Measure | Figure | Command |
|---|---|---|
| The window of 2,000 tiny hosts | 1.3 s, against bupstash's 9.7 | `window --files 150` |
| The same as the store grows from 1 to 100 million chunks | 7% longer | `window --prefill N` |
| The p99 of a backup when a node or the leader fails | At most 1.5 s more | `window --tools cairn:6 --faults ...` |
| New data into 6, 12, 24 and 48 nodes | 1.1, 2.6, 4.6 and 7.1 GB/s | `ingest --mebibytes 400` |
| The p99 of 1,000 lookups among 6 billion entries, on 100 nodes | 10-25 ms; 82 ms in a burst | `index fill`, `index load` |
| An index server | 807,000 lookups a second a core; 1.9 bytes of RAM a chunk | `index serve --unsorted` |
| Collection among 17 million chunks | 8.1 s, against rustic's 236 | `prune --tools cairn,rustic` |
| 4.5 GB of big files on two cores: backup; restore | 13.0; 8.7 s, against the best peer's 12.2; 4.7 | `single TREE` |

#### One client

Seconds for the source of Linux 6.1, among 56,000 snapshots (`reads linux-source-6.1 --part arch --snapshots 56000`):

| `snapshots` | `ls` | `diff` | `dump` | `restore --path` | `restore` | `check` | `check --read-data` |
|---|---|---|---|---|---|---|---|
| 0.25 | 0.19 | 0.01 | 0.77 | 0.17 | 0.61 | 9.7 | 17.3 |

## The mirror

`cairn-lab mirror --port 8333`, against SeaweedFS 4.18 on loopback with object lock. Four hosts of 100 to 200 MB keep 7 snapshots for 28 nights,
with `gc --purge` every night and no delay. The requests leave out one for each object that is removed, and a few reads. Those that compare repacked chunks were not counted.

| Fleet | New a night | Repacked by the cluster | Sent, over the new bytes (worst night) | Requests a night | Mirror, over live data |
|---|---|---|---|---|---|
| Web | 16.6 MB | 56 MB | 1.11 (1.81) | 68 | 1.51 |
| Mail | 8.1 MB | 51 MB | 1.10 (1.54) | 66 | 1.26 |
| Databases | 50.6 MB | 33 MB | 1.06 (1.21) | 68 | 1.29 |

On one node, a push of 300 MiB to a folder took 0.8 s alone and 6.1 s beside two backups.

Restores over a modelled link of 1 Gbit/s and 30 ms a request, six runs on 32 idle cores (`--hosts 1 --megabytes 1000 --nights 7 --large-megabytes 1000`):

| Snapshot | Seconds | Share of the link | Requests | Memory |
|---|---|---|---|---|
| 1 GB in 50 files | 9.6-9.7 | 84-85% | 780-1,510 | 164-194 MiB |
| A web host, 1 GB that is stored in 0.6, after a week | 8.8-9.4 | 54-56% | 2,840-3,850 | 231-284 MiB |

These runs read twice as far ahead as a restore does now, with any number of connections. On 70,000 aged files and ten cores, the present limits took
177-187 MiB in place of 227-239, and a tenth longer.

The second spends its first three seconds on round trips for trees and the index. Hosts that are stored in 110 to 170 MB take 3 to 5 s, at 25-39%.

Projected to 400 TB, 6 billion chunks and 6 TB a night:

| | |
|---|---|
| Objects | 25 million packs and about 35,000 segments, or 1.5 times that with garbage |
| The first push | 25 million writes; 37 days at 1 Gbit/s. Nothing can be restored from the mirror before it has ended |
| A night | 400,000 writes, 26,000 to 38,000 listings, about 100,000 reads and 400,000 removals |
| It reads back | The whole index, 270 GB, or 4.5% of what it sends. Also what was repacked, if [it has to compare that](../docs/reference/mirror.md#read-back-after-garbage-collection) |
| It needs | A mark of the store that reads every tree. On each of 12 nodes, 35 GB of SSD and 400 MB of memory for the packs; on the leader, about 3 GB more |
| A reader holds | The manifest, 2 MB, and at most 31 MB of the index, besides what a restore does |

## The ledger's commits and failover

`cairn-lab ledger --failovers 10`, on six nodes on one 32-core virtual machine that was busy with other work. A
commit here opens or closes a writer.

| Callers | Commits a second | Median | p99 | All nodes' CPU a commit |
|---|---|---|---|---|
| 1 | 246 | 2.5 ms | 14 ms | 3.8 ms |
| 16 | 2,800 | 4.6 ms | 17 ms | 0.45 ms |
| 300 | 16,100 | 18 ms | 37 ms | 0.11 ms |

| The leader is | Next commit, median (range) | Marked down |
|---|---|---|
| killed | 0.47 s (0.30-0.56) | 1.05 s |
| frozen | 0.96 s (0.96-1.45) | 1.62 s |

## Smaller figures

**Garbage collection under faults.** In the simulation, a round ends after about 300 s when one of six nodes dies every 5 s, the leader every other time (`cargo test -p cairn-sim garbage_is_freed -- --nocapture`).

**Index consolidation.** In an index of 6 to 8 billion entries, most nights of 100 million new entries rewrite four times their own entries, about every sixth rewrites ten times, and the worst measured rewrote twenty times.

**Private chunks.** With 2,907 Python files (41 MB) in a closed home folder, a second host sent 13.2 MB, against 0.4 MB with `--share-closed-folders`. For a system's own files (225 MB of `/etc` and `/usr`) it sent 1.6 MB either way.

## Benchmarks that were deleted

No current figure comes from these commands of `cairn-lab`, and each had to be compiled and mended with every change. Commit `5c107d33` is the last that has them:
`added`, `cold-start`, `cold-walk`, `console`, `crowd`, `herd`, `ingest`, `ledger`, `loss`, `mirror`, `prune`, `reads`, `repair`, `reread`, `shelf`, `single`, `slow`, `spanning`, `stampede`, `transport` and `watch`.

## What the fixes of 0.6.0 cost

These are the medians and ranges of five runs, in seconds, on an idle machine with 32 cores, against `cairn dev` with six nodes. The source is 20,000 small files and 1 GB of random bytes.

| | 0.5.0 | Commit `3a143ccc` |
|---|---|---|
| A first backup | 1.47 (1.30-1.95) | 1.39 (1.30-1.68) |
| 30 tiny backups | 0.95 (0.93-1.36) | 1.00 (0.85-1.29) |
| 30 runs of `cairn snapshots` | 0.41 (0.39-0.55) | 0.48 (0.47-0.50) |
| A restore into an empty folder | 1.98 (1.70-3.29) | 1.77 (1.51-2.31) |
| The same over those files, once they were touched | 2.38 (2.04-2.63) | 3.91 (3.68-4.43) |
| The same, once the 1 GB was overwritten | 1.99 (1.94-2.33) | 4.57 (4.11-4.73) |
| The same with `--delete`, with one file too many and the 1 GB missing | 1.74 (1.65-1.82) | 3.85 (3.64-4.16) |

## What the fixes after 0.6.0 cost, before restores set files aside

These are the medians and ranges of five runs, in seconds, on an idle machine with 32 cores, against `cairn dev` with six nodes. The source is 20,000 small files and 1 GiB of random bytes.

| | 0.6.0 | Commit `1d19ed7e` |
|---|---|---|
| A first backup | 1.46 (1.40-2.00) | 1.44 (1.25-1.59) |
| The same again, unchanged | 0.056 (0.054-0.058) | 0.057 (0.050-0.059) |
| 30 runs of `cairn snapshots` | 0.38 (0.35-0.51) | 0.40 (0.31-0.41) |
| A restore into an empty folder | 1.65 (1.59-3.49) | 1.71 (1.55-1.75) |
| The same over those files | 1.08 (0.96-1.13) | 1.92 (1.71-2.03) |
| The same, once they were touched | 3.79 (3.64-4.49) | 7.21 (6.04-8.62) |
| The same, once the 1 GiB was overwritten | 2.46 (2.32-3.01) | 4.88 (4.57-5.19) |
