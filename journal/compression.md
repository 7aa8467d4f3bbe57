# How hard to compress

The goal asks for no more stored bytes than restic, which took 276 MB for the Linux 6.1 source. We took 286 MB:
64 KiB chunks compress worse than its 1 MiB ones, and each costs about 180 bytes. The goals for speed pull the other way,
since zstd is half of a first backup's processor time.

Every sixteenth file of that tree, 73 MB in 5,226 pieces, on one core of a loaded machine:

| zstd | MB | MB/s | Context, KiB |
|---|---|---|---|
| Level 1 | 17.62 | 318 | 400 |
| Level 3 | 16.90 | 228 | 752 |
| **Level 3, hash log 14, chain log 13** ("quick") | 16.94 | 267 | 464 |
| Level 4 | 16.64 | 167 | 1,392 |
| Greedy, minimum match 5, small tables | 16.45 | 127 | 448 |
| **Level 5** ("thorough") | 15.99 | 107 | 1,008 |
| Level 6 | 15.67 | 80 | 1,008 |

No one setting meets both goals, so a backup is quick until it has 64 MiB of new content, and then thorough if
the machine has eight cores or more. Large uploads are what fills a store. The nightly ones, whose time is
processor time, stay quick.

Large files later turned out to pay a quarter of their time for that, so they get it only while uploads wait; see
`large-files.md`.

| Linux tree | Sent, MB | User CPU, s |
|---|---|---|
| Quick throughout (what 2 cores do) | 286 | 9.3 |
| **Thorough after 64 MiB** | 273 | 14.7 |
| Thorough throughout | 271 | 17.3 |

Side by side, the node then held 274.0-274.5 MB and restic 275.9-276.1 MB. Below eight cores the goal is missed
by 4%. bupstash takes 215 MB, because it compresses across files, which rules out sharing them between hosts.

The first version wasted 28% of a backup of random data in level 5, which doesn't skip ahead as level 3 does.
Now a chunk gets it only if the one before it shrank. Larger tiny files would also have closed part of the gap,
on one host only: see `tiny-files.md`.

## By the kind of data

Later, 16 MiB of each kind, in pieces of 64 KiB, on one core of a busy Xeon. Cells are the seconds a GB to compress, and the size relative to "quick". Expanding, which each backup does as a check, takes 1.2 to 1.7 more.

| | Quick | Level 2 | Level 1 | Level -1 | Level 5 |
|---|---|---|---|---|---|
| A compiler's library | 5.3 | 4.5; 1.004 | 4.0; 1.04 | 3.5; 1.17 | 14.2; 0.95 |
| PostgreSQL's tables and indexes | 6.3 | 5.0; 1.001 | 4.7; 1.02 | 4.0; 1.06 | 16.4; 1.00 |
| Their dump | 6.2 | 4.6; 1.004 | 4.5; 1.02 | 3.7; 1.52 | 15.8; 1.01 |
| Source code | 4.2 | 3.8; 1.04 | 3.5; 1.04 | 3.3; 1.25 | 11.4; 0.94 |

Level 2 is free but for source code. So a chunk gets it if a sample of 256 bytes has a zero, or over an eighth of digits. The first rule, by zeros alone, would have left dumps a third slower.
Other table sizes and lengths of matches moved little but the size. Levels 1 and -1 are there for callers with private chunks that are short of time.

A host of 0.6.0 can't make level 2's bytes again. It tries both its levels and then downloads the copy, which took 24 processor seconds a GB where the new build took 11 for digests. So level 2 is used only once the hosts' format level is 7.

Bytes that look random skip the compressor. The prototype's probe looked only at the words behind one byte value, which finds a repeated block wherever it lies. But padding has no such byte, so it would have missed
the zeros between the members of an archive of photographs. The probe therefore also takes a word every 136 bytes. On noise that is repeated at periods from 16 bytes to 32 KiB, padded or biased, it loses under half a percent.
