# The largest hypervisor's window

## The problem

200 guests with 200 MB of lone 4 KiB changes each projected to 430 s on two cores, against a floor of 200. The benchmark had only small guests with random data, and no spot checks.
`cairn-lab guests` now has uneven guests at their real density of changes, whose blocks come from a file of real data, and a cluster whose clock moves four hours for each window.

All figures are from a machine with a load of 25 to 180 on 32 cores, without link-time optimisation, with the blocks of two compiler libraries. Its speed drifted by a third between runs, so wall times say little.

For 300 MB in three guests, the profile had 8.1 processor seconds:

| zstd | Expanding, hashes, ciphers and parity | The keeper | The kernel | Other code, copies and the allocator |
|---|---|---|---|---|
| 2.4 | 1.4 | 1.4 | 1.4 | 1.6 |

The keeper was the surprise. Its relay woke two threads and copied three times for each reply of 4 KiB. The guess had been that layers and half-empty chunks mattered most.

## What was built

| Change | What it gained |
|---|---|
| The arena, by itself | 6.4 s for 7.7 in the same three guests, in one run each. QEMU's time fell more between those runs, so that may all be drift |
| The relay splices, in one thread, and pauses 0.4 ms after a few replies to many requests | The keeper's time over zstd's fell from 0.59 to 0.24, though it now runs twice for each guest |
| Layers are built and merged as lists of the blocks that they place, and a lower one is weighed by its runs | The code of layers fell from about 4% of the profile to 1.5%. The stored bytes are the same |
| Sixteen prints are hashed side by side, in the thread that reads | BLAKE3 over zstd fell from 0.28 to 0.19 |
| zstd's level 1 for scattered blocks, in a job whose guests must wait for each other | 3% more bytes were sent, and zstd took 4.9 s a GB where level 3 took 7.9, in profiles at different loads |
| A second connection has the bitmap alone, and only what is read is asked about its zeros. Lists without changes are taken over unopened | See the idle guest below |
| Two guests read while a third sends its last packs and five more await their commits | Not measurable on this machine. A test holds all commits, and sees the fourth guest read |
| Spot checks, and the compaction of the cache, follow the last commit | The job now ends 6 to 25% of its time after its last commit |

The rows from the second to the fourth come from one pair of profiles, and not from separate builds.

## Together

"Before" is the program as these changes began, built in the same way. "After" also has the arena and the cheaper sealing. Both ran on eleven nodes at 8+3, mostly by turns, and each figure is one run.

| | Before | After |
|---|---|---|
| Six guests with 600 MB of changes: processor seconds, spot checks included | 14.7, 11.6, 14.3 | 11.0, 10.5; under the profiler 11.1, 8.1 |
| QEMU's processor seconds | 5.1, 5.9, 5.2 | 4.8, 5.3; 4.6, 4.1 |
| MB sent in the first three windows | 394, 407, 411 | 406, 419, 424 |
| Peak of the largest process, MiB | 137-148 | 137-150 |
| An unchanged guest of 3.1 GB without its bitmap: processor seconds a GB | 2.9, 2.8, 2.3 | 0.97, 0.89, 0.88 |
| An idle guest of 40 GB after 100 backups: seconds, at a load of 180 | 0.58 (0.37-0.83) | 0.35 (0.28-0.47) |
| QEMU's processor milliseconds for it | 157 (106-182) | 42 (31-51) |

The first row is `guests --guests 6 --used-mib 14400 --disk-gib 20 --filled 0.1 --written-mb 100 --sample FILE`. Its medians differ by a quarter, **which would take 430 s to about 325, and misses the goal of 280.**
That projection counts the late checks and each process's start, and has no link-time optimisation. 200 guests weren't run.

The idle guest had data in a 64th of its disk. In a job it is held twice, and so took 0.26 processor seconds where it had taken 0.20. Loading its cache's index still grows with its disk.
QEMU's own incremental backup of 20 MB of lone blocks took 0.8 processor seconds and stored 306 MB. Comparing a guest through `serve-nbd` took minutes, since it is asked for each extent, so the benchmark now restores it.

## Late spot checks

A late check is a dry run on a new view of the guest. It compares the blocks that its backup noted in the cache, without those marked since.
The snapshot's record says that the check is still due, and only that note says otherwise. So a backup that finds no such note checks at once, and nothing is skipped when a cache is lost or a job is stopped.

The spot check also stored the rest of worn chunks again, which a run without a snapshot can't do. The tree shows which blocks those are, so the backup reads only them.
**That work stays in the window.** By [the figures of layers](image-layers.md#overwritten-blocks) it adds up to 0.6 times the changes once a guest is two months old, which neither the floor of 200 s nor this benchmark has.

## Without the whole map of zeros

That map was there to notice a disk that was shrunk and grown back. [The last unmarked block](bugs/regrown-disk-kept-old-bytes.md) shows every such cut by itself.
An export under `--nbd` may serve only one client, so it keeps its single connection and its whole map.

## Not built

**Chunks that gather blocks across sections.** The format allows them. But seven lone blocks compress 2.175 times and sixteen 2.180 times, so they would save no room.
They would save over half of zstd's tables and of the other costs of a data chunk, which is about 5% by the profile. A restore would open each such chunk for three sections, a chunk would outlive more of its blocks, and no section could tell how worn it is.
[Aged guests](aged-guests.md) already miss their goal for those reasons.

**Level -1.** It saves another seventh of the time of sealing, but stores 6 to 50% more.

## Aged guests

These changes store the same chunks and layers. `aged-guest` had lost the nodes' clock, and with it its spot checks. It has them again, and each column is one run of `--nodes 11 --code 8+3 --mebibytes 640`.

| | Before, without a spool | After, without a spool | After |
|---|---|---|---|
| Heads over the floor: the newest snapshot | 17.6-19.6 | 17.1-18.5 | 3.6-3.8 |
| Two weeks old | 13.4-15.1 | 14.2-15.7 | 3.4 |
| The store over the ideal | 1.59 | 1.60 | 1.59 |
| Collection copies, over the changes | 3.2 | 3.2 | 3.3 |

The first two columns were a mistake: the restore's cache lay on a tmpfs, where it makes no spool. The newest snapshot still misses its goal of 3.
**The store misses 1.4, before and after,** where [the earlier runs](aged-guests.md#with-spot-checks) had 1.27. The sweep at every second turn is the likely cause, but no run was made without it.

## What is left

Compressing, expanding, hashing and encrypting are 53% of the profile. The keeper has 7%, the kernel's side of NBD and TLS 6%, and copies 5%. Nothing else has more than about 1%.
Each guest still makes a layer and a chunk for every 28 kB that changed. One layer over many sections would remove most of those, at the price of a new format that every reader must learn.
