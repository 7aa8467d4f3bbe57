# The figures of a draft after 0.7.0

**These weren't measured on the released 0.7.0,** but on later work that is now part of [0.8.0](figures-of-0.8.0.md). That work's own commits were lost, and `db60844b` took it in.
[The manual](../docs/performance.md) calls it the draft, and has the results that aren't [below](#beside-060). This entry has how they were made, and what went wrong. The machine had 32 cores of an EPYC, and ran nothing else.
The code was that of commit `af54dbb8`, but for the 25 million files, which ran on slightly earlier code. 0.6.0 was `5c107d33`, and all builds had link-time optimisation.

| Figures | `cairn-lab` and |
|---|---|
| Servers | `hour --binary NEW [--binary OLD] --files N --file-system FS --keep k --few-changes 1000 --restore --restore-every 8`; for the peers `hour --peers NAME` |
| Data paths on two cores | `data-paths --mebibytes 768 --code 8+3 --cores 2 --tools cairn:11@OLD,cairn:11@NEW`, with `--parts random`, or `--parts sample --sample PATH` |
| On four cores | The same with `--tools cairn@OLD,cairn@NEW,restic,rustic`. bupstash ran later, beside the new program alone |
| A guest read whole | `guests --cairn OLD --cairn NEW --guests 1 --used-mib 2048 --disk-gib 4 --windows 0 --more`, with three lines of `whole OLD NEW` |
| Nights | `night --history 3 --tools cairn@OLD,cairn@NEW`, with three nights of each kind |

## 25 million files are only partly measured

Making the tree took 461 s on ext4 and 762 on XFS, side by side. The first backups took 606 and 616 s, with peaks under 200 MiB. The second, with the day's scan on 14 cores, took 4.1 and 9.4 s.
The hours were then run, but **their figures were lost:** the lab's files held random bytes, so the backups warned of ransomware, and the warnings pushed all but three lines out of the output that was kept.
Restoring everything hadn't ended when its run was stopped, after 13,000 processor seconds. The lab now writes text, and can restore a sample. A later attempt didn't make its tree in time.

The run of 2.5 million files on ext4 was stopped before its restore, and the peers' before their third hours. Its later hours at rest also had the changes of 0.6.0's long busy backups, which explains their spread.

## The night

The [seeks for files' heads](bugs/spinning-night-seeks-for-each-changed-file.md) are gone.

| Seeks, the median of three nights | 0.6.0 | Now |
|---|---|---|
| ext4, still mounted, by the journal | 639 | 636 |
| The same by a scan, in 9.7 and 9.8 s | 637 | 760 |
| ext4, mounted anew | 645 | 689 |
| XFS, mounted anew | 1,620 | 2,126 |
| 250,000 small files, by the journal | 1,353 | 1,355 |
| A restore onto an empty disk, once | 1,201 | 1,633 |

**XFS still takes a fifth longer, and that wasn't traced.** The guess is the scan, which can't answer after a new mount, and on XFS warms no cache for the walk. A guided night on XFS wasn't measured.

The tables take 9 s with both programs, where [0.5.0 took 6.8](figures-of-0.5.0.md). So the projected window rose from 1.3 to 1.6 hours. These runs had three cores and a night more of history, and we don't know whether that or 0.6.0 is the cause.

## The first working version

Commit `a2e6ae5` ran two of the loads. It does less, and is faster at some things.

| | The first | Now |
|---|---|---|
| 300 tiny hosts, s; their processor seconds. These didn't alternate | 0.24 (0.22-0.25); 3.8 | 0.53 (0.48-0.56); 9.1 |
| Random bytes on four cores, s a GB: a first backup; its peak in MiB | 2.05 (1.87-2.08); 764 | 1.87 (1.72-1.94); 196 |
| A second host's | 0.34 (0.32-0.34) | 1.77 (1.65-1.85) |
| A restore; a dump | 1.30; 1.60 | 1.31; 1.21 |

## What is still missed

- A first backup of random bytes takes 4.7 processor seconds a GB, for an aim of 3.6. Its restore takes 2.1 and its dump 2.6, for an aim of 1.8.
- A restore over changed files takes 1.1 times the processor time of one into an empty folder for real data, but 1.6 for random bytes and 1.7 for small files. The aim was 1.2.
- In three series, one restore over a large changed file took up to four times its usual time. 0.6.0 never did, and the cause isn't known.

## Beside 0.6.0

| Seconds, for 2.5 million files | 0.6.0 on ext4 | Draft on ext4 | Draft on XFS |
|---|---|---|---|
| At rest | 45 (45-47) | 2.7 (1.8-3.0) | 1.3 (1.3-1.4) |
| In use | 112 and 183 | 1.8 (1.7-2.2) | 1.3 (1.3-1.4) |
| At rest, without [the journal of changes](../docs/writes.md) | | 2.3, once | 2.5 (2.4-2.6) |
| In use, without it | | | 6.2 (6.0-7.8) |

| Seconds, for 1,000 changes among | 250,000 files | 2.5 million | 25 million, once |
|---|---|---|---|
| ext4 | 0.43 (0.41-0.45) | | 1.4 |
| XFS | 0.36 (0.34-0.40) | 0.73 (0.70-0.74) | 1.1 |

These are the host's processor seconds for a GB, on two cores at 8+3.

| Medians: 0.6.0; **Draft**; the floor | Random | Real | Small |
|---|---|---|---|
| A first backup | 5.8; **4.7**; 1.5 | 8.7; **7.5**; 5.2 | 12.1; **11.4** |
| The same from a second host | 3.1; **2.4**; 1.5 | 6.1; **3.6**; 2.3 | 9.7; **6.4** |
| A restore | 2.1; **2.1**; 1.6 | 2.6; **2.5**; 2.1 | 6.1; **6.6** |
| A restore over changed files | 3.1; **3.2** | 3.4; **2.8** | 14.9; **11.1** |
| A dump | 2.4; **2.6**; 1.5 | 2.9; **2.6**; 2.3 | |

These are elapsed seconds for a GB, with one node and four cores. The peer is the fastest of restic, rustic 0.11 and bupstash, which didn't run on random data.

| | 0.6.0 | Draft | The fastest peer |
|---|---|---|---|
| Random: a first backup | 1.9 (1.7-2.0) | 1.6 (1.5-1.8) | 3.8, restic |
| Its restore | 1.8 (1.6-1.9) | 1.1 (0.9-1.4) | 1.2, rustic |
| Over changed files | 2.1 (2.0-2.2) | 1.2 (1.2-4.7) | 1.9, rustic |
| Real: a first backup | 2.9 (2.7-3.1) | 2.5 (2.5-2.7) | 3.8, rustic |
| Its restore | 1.2 (1.1-1.2) | 1.1 (1.1-2.3) | **1.0, rustic** |
| Over changed files | 1.6 (1.5-1.7) | 1.3 (1.3-4.1) | 1.6, rustic |
| Small: a first backup | 3.6 (3.4-4.0) | 3.3 (3.3-3.6) | 5.2, bupstash |
| Their restore | 2.7 (2.3-3.0) | 2.4 (2.2-2.6) | 5.3, bupstash |
| Over changed files | 6.1 (5.9-7.3) | 4.2 (3.9-4.3) | 6.8, rustic |

Only two of these meet the aim of twice that peer's speed. Cairn peaked at 130 MiB on two cores, and at 236 on four.

| Measure | 0.6.0 | Draft | Command |
|---|---|---|---|
| An unchanged guest that is read whole, processor seconds a GB | 2.5 (2.3-2.6) | 0.80 (0.80-0.81) | `guests --unchanged` |
| A random read of 4 KiB of a guest's disk through a mount, ms | | 0.68 (0.64-0.79) | `image-reads --guest` |
| Such reads a second, by 16 readers | | 8,000 (7,300-9,500) | The same |
| 300 tiny hosts at once, s; a tenth are compared | 0.52 (0.38-0.66) | 0.53 (0.48-0.56) | `window --hosts 300 --files 150` |
