# The figures of 0.8.0

[The manual](../docs/performance.md) has the medians. This entry has every run, and what went wrong.
The released 0.7.0 (`58666157`) and commit `348ce57b`, here called 0.8.0, ran in turns, three times each and with no warm-up. Both were release builds, driven by the later commit's `cairn-lab`.
The virtual machine had 32 cores of an EPYC and ran nothing else. Six loads ran side by side, each under `taskset` on cores of its own, with `CAIRN_SETTLE_SECONDS=0`.

| Load | Cores | `cairn-lab` and |
|---|---|---|
| Random | 4 | `data-paths --tools TOOL --runs 1 --mebibytes 768 --dir TMPFS --parts random`, with `cairn@PROGRAM` and then with `restic` |
| Real | 4 | The same with `--parts sample --sample FILE`: the first 768 MiB of a tar archive of `/usr/bin`, `/usr/lib` and `/usr/local` |
| Small | 4 | The same with a copy of `/usr/share`: 43,060 files in 648 MiB |
| Listed | 4 | The same with `--parts list` |
| Guests | 12, two of them the job's | `guests --cairn PROGRAM --guests 16 --filled 0.01 --windows 1 --sample FILE --compared N --cores A,B --dir TMPFS --scratch DIR`, with 2 GB of that archive and QEMU 7.2 |
| A server | 4, two of them the backup's | `hour --binary PROGRAM --files 250000 --few-changes 1000 --rounds-without-service 1 --restore --cores A,B --image-dir TMPFS --dir DIR` |

## Data paths

Every restore was compared with its source. Cairn's one node shared the four cores. restic 0.18.1 ran after each program, so it has six runs. The last two columns are ratios of medians.

| Elapsed seconds a GB | 0.7.0 | 0.8.0 | restic | 0.8.0 over 0.7.0 | Over restic |
|---|---|---|---|---|---|
| Random: a first backup | 2.71; 2.87; 2.72 | 2.08; 2.12; 1.97 | 4.29; 4.27; 4.17; 4.10; 4.18; 4.29 | 0.76 | 0.49 |
| Random: a restore | 2.57; 2.06; 2.17 | 1.50; 1.38; 1.44 | 2.10; 2.21; 2.18; 2.17; 2.00; 2.04 | 0.66 | 0.67 |
| Random: over changed files | 5.06; 3.21; 2.48 | 1.78; 1.79; 1.67 | 2.73; 2.74; 2.54; 2.69; 2.61; 2.46 | 0.55 | 0.67 |
| Real: a first backup | 3.57; 3.41; 3.56 | 2.96; 2.81; 3.09 | 5.60; 5.29; 5.06; 5.10; 5.12; 5.47 | 0.83 | 0.57 |
| Real: a restore | 1.55; 1.43; 1.48 | 1.34; 1.29; 1.29 | 2.71; 2.88; 2.67; 2.61; 2.76; 2.62 | 0.87 | 0.48 |
| Real: over changed files | 4.75; 2.81; 1.95 | 1.61; 1.63; 1.67 | 3.24; 3.11; 3.20; 2.86; 3.42; 3.10 | 0.58 | 0.52 |
| Small: a first backup | 4.77; 3.91; 4.60 | 3.97; 3.80; 4.24 | 10.43; 9.64; 9.22; 9.41; 8.66; 9.80 | 0.86 | 0.42 |
| Small: a restore | 4.58; 2.82; 3.10 | 2.96; 3.05; 2.99 | 12.67; 12.29; 11.22; 12.73; 10.88; 10.95 | 0.96 | 0.25 |
| Small: over changed files | 7.38; 6.61; 6.76 | 5.20; 5.01; 5.40 | 10.88; 11.65; 11.70; 12.58; 11.33; 11.96 | 0.77 | 0.45 |
| Listed: a first backup | 51.74; 58.76; 63.12 | 46.27; 42.19; 44.51 | 54.23; 50.05; 59.33; 56.26; 58.92; 55.83 | 0.76 | 0.79 |
| Listed: a restore | 72.56; 56.07; 67.36 | 28.07; 28.85; 27.56 | 89.93; 79.44; 86.66; 85.76; 75.11; 83.81 | 0.42 | 0.33 |
| Listed: over changed files | 101.83; 89.47; 95.36 | 45.36; 44.41; 47.69 | 78.67; 74.99; 72.69; 78.02; 82.63; 77.23 | 0.48 | 0.58 |

| The host's | Processor seconds a GB: 0.7.0 | 0.8.0 | Peak MiB: 0.7.0 | 0.8.0 |
|---|---|---|---|---|
| Random: a first backup | 6.40; 6.25; 6.41 | 4.66; 4.91; 4.62 | 143; 150; 143 | 185; 181; 193 |
| Random: a restore | 3.74; 3.27; 3.69 | 3.14; 2.99; 3.08 | 174; 167; 151 | 265; 273; 280 |
| Random: over changed files | 8.99; 6.13; 4.54 | 3.47; 3.58; 3.37 | 164; 171; 156 | 275; 265; 253 |
| Real: a first backup | 10.78; 10.05; 10.66 | 8.62; 8.50; 9.15 | 141; 132; 125 | 156; 151; 146 |
| Real: a restore | 3.57; 3.48; 3.55 | 3.56; 3.50; 3.46 | 159; 148; 139 | 167; 182; 177 |
| Real: over changed files | 8.27; 5.38; 4.60 | 3.83; 4.10; 3.90 | 168; 142; 144 | 241; 243; 245 |
| Small: a first backup | 14.64; 12.52; 14.08 | 13.06; 12.37; 13.68 | 154; 155; 158 | 175; 157; 156 |
| Small: a restore | 13.02; 7.73; 8.25 | 8.17; 8.49; 8.13 | 132; 138; 132 | 157; 154; 159 |
| Small: over changed files | 21.47; 19.28; 20.22 | 15.91; 15.17; 16.18 | 163; 156; 159 | 175; 161; 186 |
| Listed: a first backup | 78.46; 87.40; 92.52 | 77.61; 71.63; 73.98 | 133; 132; 136 | 132; 135; 136 |
| Listed: a restore | 101.50; 78.19; 83.43 | 47.94; 49.04; 49.67 | 85; 87; 84 | 99; 100; 102 |
| Listed: over changed files | 169.23; 141.12; 161.87 | 107.28; 106.78; 108.28 | 110; 107; 107 | 101; 103; 103 |

## Guests

This build read three guests at a time, and lent restores twice the memory. [Both were cut back afterwards](bugs/speed-work-passed-its-limits.md).

Each job read 3.2 GB of changes. The first run of 0.7.0 compared four guests with their disks, and the other five runs all 16. All were equal.

| | 0.7.0 | 0.8.0 |
|---|---|---|
| The last commit, s | 31.09; 28.34; 30.28 | 17.61; 19.00; 19.33 |
| The job's end, s | The same | 18.19; 19.62; 19.87 |
| The job's processor seconds | 57.16; 51.23; 53.18 | 33.04; 35.83; 33.67 |
| QEMU's | 41.12; 37.79; 39.54 | 36.09; 38.78; 38.13 |
| Peak MiB | 139; 143; 141 | 177; 175; 170 |
| MB sent, with parity | 2,151; 2,156; 2,151 | 2,302; 2,301; 2,300 |

The job's two cores are busy for nine tenths of its time with both programs, so they still bind.

## A server

These are of 0.8.0 alone, with 250,000 files on ext4. The last snapshot of each run restored equal, for all 100 accounts. The manual gives the median of all backups of a kind.

| Seconds | The first run | The second | The third |
|---|---|---|---|
| A first backup, on four cores | 8.74 | 8.78 | 9.98 |
| At rest | 0.31; 0.25; 0.29 | 0.25; 0.31; 0.31 | 0.32; 0.30; 0.30 |
| In use | 0.34; 0.35; 0.32 | 0.32; 0.33; 0.40 | 0.32; 0.35; 0.32 |
| 1,000 changes | 0.49; 0.47; 0.55 | 0.45; 0.45; 0.48 | 0.46; 0.49; 0.46 |
| At rest, after a gap in the journal | 0.62 | 0.61 | 0.65 |
| At rest, without the service | 0.29 | 0.38 | 0.32 |
| In use, without it | 0.34 | 0.34 | 0.45 |

## What is worse or unknown

- **Memory grew.** A restore of a large random file peaks at 253 to 280 MiB, where 0.7.0 took 151 to 174. The guests' job takes a quarter more, and sends 7% more bytes.
- **The data paths took 17 to 48% longer than in [the draft's run](figures-of-0.7.0.md#beside-060),** where restic's first backup of random bytes took only 11% longer. The draft didn't run here, the samples were made anew, and its entry doesn't say whether its node shared the four cores. So a regression isn't ruled out.
- For small files, the medians of a first backup and of a restore into an empty folder lie within the range of 0.7.0's runs.
- **rustic didn't run.** Its build was given seven minutes and left no program. bupstash wasn't tried. One of them was the fastest peer in eight of the draft's nine rows, so the ratios to restic overstate the lead over the fastest peer.
- **`hour` gave nothing for 0.7.0.** It was stopped after 165 s each time, before a first backup was reported. The likely cause is that the lab starts `watch-writes --only`, which 0.7.0 lacks, and then waits for its socket.
- 0.7.0's `hour` was therefore probably idle while its other loads ran, and 0.8.0's was busy, on other cores.
- Not measured again: 2.5 and 25 million files, XFS, the data paths on two cores at 8+3, reads through a mount, and the nights on a spinning disk.
