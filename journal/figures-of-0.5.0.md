# Figures of 0.4.0 and 0.5.0

The manual had these until 0.7.0. Some of their commands have since been removed from the lab.

## The nightly window at 400 TB

This window is projected. 2,000 equal hosts back up, 300 at once. Each has a million files and 100 GB of changing tables on a spinning disk, and together they store 8 TB a night on 48 disks at 8+3.

| If this alone bound the window | Projected hours | Floor | From |
|---|---|---|---|
| **The hosts' disks** | **1.2-1.3** | 1.0-1.1 | 6.1 s for each GB of tables, as below, and 45 to 94 s for a million files, as measured with 0.3.0 |
| The same with [the service that records writes](../docs/writes.md) | 0.6 | 0.4 | 2.6 s for each GB, as measured with 0.4.0 |
| The nodes' disks | 0.4-0.7 | 0.3 | 229 GB each, at the 46 to 80% of their rate that 0.3.0 reached |
| Twelve nodes' links of 10 Gbit/s | | 0.2 | 11 TB of shards |

### A host with a spinning disk

The host has 63,000 small files, of which 2% change each night, and 1.1 GB of tables, in which 2% of the pages change. Nothing is in memory when its backup begins. The store is one node, and every backup is restored and compared.

| Seconds | 0.4.0 | 0.5.0 | Floor | `night --history 2 --nights cold` and |
|---|---|---|---|---|
| A night on ext4 | 8.4 (8.3-8.5) | 8.3 (8.2-8.5) | 6.7 | |
| A night on XFS | 11.4 (10.3-12.0) | 11.6 (11.6-12.5) | 7.6 | `--file-system xfs` |
| The tables alone | 7.4 (6.8-7.4) | 6.8 (6.7-7.5) | 6.0 | `--files 0` |
| 250,000 small files alone | 5.9 (5.7-6.0) | 5.7 (5.6-6.0) | 2.2 | `--files 250000 --shrink 4 --large-megabytes 0` |
| A night after a crash, which reads every file | 15.7 (15.6-16.0) | 16.4 (16.3-16.7) | 11.4 | `--history 1 --nights crash` |
| A restore onto an empty disk | 13.9 (13.8-13.9) | 15.3 (14.9-15.5) | 11.4 | `--history 1 --restore` |

An ordinary night takes 2.7 s of processor time and 84 MiB, and adds 10 MB to the store.

## Hosts

| Measure | 0.4.0 | 0.5.0 | Command |
|---|---|---|---|
| 300 tiny hosts at once on all 32 cores, s | 0.95 (0.79-1.00) | 0.40 (0.36-0.45) | `window --hosts 300 --files 150 --history 1 --nights 2 --verify-every 50` |
| Five web servers of 100 MB at once, to a cold and slow disk, s | 3.1 (3.0-3.4) | 1.3 (1.3-1.3) | `cold web --hosts 5 --megabytes 100 --seed 7 --untimed-restores --nights 5` |
| 200,000 files at rest, processor seconds; the floor is 0.6 | 1.5 (1.2-1.6) | 1.4 (1.4-1.8) | `hour --files 200000` |
| The same while files change | 19.7 (19.2-20.5) | 1.4 (1.4-1.4) | The same |

A first backup of 130,000 cold files on two cores peaks at [121 to 130 MiB](client-memory.md). A restore of 250,000 files peaks at 250 to 290 MiB (`restores --from-spindle --files 250000 --steps host`). Both were measured on a busy machine.

### Large files

These are seconds for a GB, with one node, four cores for the client and all data in memory (`data-paths --parts random,table`). 0.4.0 and commit `ea6354bb` ran in turns on an otherwise idle machine, three times each, and rustic 0.11 beside both.

| | 0.4.0 | 0.5.0 | rustic |
|---|---|---|---|
| A first backup of 1 GiB of random bytes | 1.9 (1.7-2.0) | 2.3 (2.2-2.4) | 4.2 (3.9-4.7) |
| Its restore | 2.0 (1.6-2.4) | 2.2 (2.1-2.6) | 1.5 (1.1-2.6) |
| Its dump | 2.2 (2.0-2.3) | 2.3 (2.3-3.3) | 1.6 (1.4-1.7) |
| A table of 512 MiB in which 2% of the pages change each night | 1.0 (0.8-1.1) | 0.9 (0.8-0.9) | |

The first backup is slower than in 0.4.0, since [packs are verified](verified-packs.md). Over 22 nights the table's store grows by 1.6 times its compressed new pages, where 0.4.0's grows by 2.85.

## Virtual machines

| Measure | 0.4.0 | 0.5.0 | Command |
|---|---|---|---|
| Bytes read over bytes changed, without the spot check | 209 (206-210) | 1.00 | `hours --guest-mib 256 --days 1`, with `--plain-images` for 0.4.0 |
| A guest with 20 MB of changes, on a disk of 5, 15 and 40 GB, s | | 0.34, 0.30 and 0.28 | `images --nodes 1 --filled-megabytes 800` |
| An idle guest, s | | 0.02-0.03 | The same |
| A random read of 4 KiB through a mount, ms | 3.4 (3.2-3.4) | 0.78 (0.77-0.84); of a guest's disk 0.55 (0.55-0.67) | `image-reads [--guest]`, with six nodes on the same four cores |
| Such reads a second, by 16 readers | 1,090 (1,030-1,130) | 5,800 (5,400-6,200); of a guest's disk 9,100 (8,600-10,600) | The same |

The spot check reads a 168th of a guest's data in each backup, at six backups a day. On a busy machine, a mount with four cores to itself served 18,500 reads a second (16,800-19,000),
and an emulated guest booted from `cairn serve-nbd` in 0.87 to 1.06 times its local time.

## The cluster

| Measure | 0.4.0 | 0.5.0 | Command |
|---|---|---|---|
| The nodes' processor time for a backup of ten files, on 12, 48 and 150 nodes, ms | 39, 152 and 610 | 46, 125 and 320 | `small-backups --code 8+3 --nodes N` |
| Its new connections | 12, 46 and 110 | 12, 23 and 30 | The same |
| The nodes' processor seconds for a GB taken in at 8+3 | 3.4 (3.2-9.2) | 3.7 (3.6-4.0) | A first backup of random data |
| The same for a GB in the scrub's first pass | 0.79 (0.79-0.92) | 0.58 (0.58-0.67) | `scrub_every = "1s"` |

A small backup costs a large cluster more than a small one, because every node follows the ledger. The figures below are from one to three runs on a busy machine.

| Measure | 0.5.0 | Command |
|---|---|---|
| `status`, `host list` and `job list` among 2 million snapshots, on one idle node | 0.34, 0.26 and 0.43 s. Beside a mass restore on 81 machines they took up to 1.3, 2.3 and 3.8 s | `catalog --nodes 1` |
| A voter's start with those snapshots | 20 s | The same |
| Rebuilding a node in a cluster of 12, 48 and 96 disks | 0.3, 1.2 and 1.9 times one disk's rate; 0.4, 1.6 and 3.1 once under way | `disks --nodes 12 --code 8+3 --modelled-nodes 12 --disks N --disk-gibibytes 2 --slowdown 8 --stored-megabytes 3000 --hosts 0 --lose node` |

## An aged store

These are single runs of small stores on modelled disks, after about 60 simulated days.

| Measure | 0.5.0 | Method |
|---|---|---|
| The disks' time to restore a tree, over their sequential time | 2.1-2.2; with a node down 3.0-3.3 | [Worn packs](worn-packs.md#results) |
| The same for a guest's disk, with a node down | 3.9-4.1; two weeks old 3.7-3.8 | `aged-guest --nodes 11 --code 8+3 --mebibytes 640` |
| The store's size over the ideal, before parity, without spot checks. [A guest with them](guests-window.md#aged-guests) has 1.6 | 1.3 | `hours --days 60 --nodes 3 --servers 2 --files 1000 --table-mib 8 --guests 1 --guest-mib 16` |
| What rewriting and collection cost each of the target's disks | About 5 hours a day, projected | [Aged guests](aged-guests.md) |
