# How hard to compress

Goal 10 asks for no more stored bytes than restic, which took 276 MB for the Linux 6.1 source. We took 286 MB:
64 KiB chunks compress worse than its 1 MiB ones, and each costs about 180 bytes. Goals 1 and 9 pull the other way,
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
