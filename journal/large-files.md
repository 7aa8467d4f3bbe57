# Large files

The goal asks for twice the fastest peer's speed, or to come within 25% of the floor. Large files missed it on first backup
and restore. The data here is 4.5 GB in four files: the Linux 6.1 tar, a tar of compiler binaries, and 2.5 GB of random
bytes. It is stored as 3.0 GB. `docs/performance.md` has the final figures.

## What was in the way on many cores

The first guess was the node's disk, since zeroing pages for the page cache led its profile. The second was too few uploads in
flight. Both were wrong: with the store on tmpfs, 4, 8 and 16 uploads took 4.4, 4.6 and 3.9 s, while half of the cores were idle.
Single runs on 16 cores of a loaded machine:

| Attempt | What showed it | Before, after | |
|---|---|---|---|
| `O_DIRECT` for shards, tried with `dd` | Zeroing pages | Eight writers: 1.48 GB/s buffered, 0.93 direct | Dropped. It would also send every verification of a popular chunk to the disk |
| Keep a batch's chunks together in their pack | A restore spent more in `malloc` and futures than in AES | Restore 5.2 to 3.3 s; the Linux tree 1.7 to 0.7 s | Kept |
| More connections, on threads of their own after 32 MiB | The one thread that drives TLS was busy for 2.7 s of 3.8 | First backup 4.2 to 2.7 s on tmpfs, 5.9 to 3.7 s on disk, together with the next | Kept |
| Free a pack once its shards are made; six uploads in the memory of four | | | Kept |
| Compress harder only while waiting for the nodes | 16 MiB in flight is 16 cores' work, and at level 5 those were the limit | See below | Kept |

The scattering was an accident. Threads sealed a chunk, took the pack's lock, added it and let go, so sixteen batches were
shuffled together, and a restore made a request for each 64 KiB. It was why restores had become half as fast as at the
`Baseline:` commit, which had been put down to bounded memory.

Freeing the pack has a price: a second attempt must put it together from the data shards. The first version didn't check
their sums, so a bit that flipped in the client's memory, and that a node had rightly refused, would have been sent again with a
sound checksum. A second reading of the change found that.

## Alternating runs

"Try cheaper compression, no verification and larger socket buffers" has each variant behind an environment variable. Three
runs, alternating with the commit before all this work, on an otherwise idle 32-core machine; seconds, in the order run. The
first run of each paid for memory that the virtual machine had never touched.

| 32 cores | First backup | Restore | Stored, MB |
|---|---|---|---|
| Before | 6.74, 5.46, 5.48 | 5.38, 2.71, 2.62 | 2,971 |
| Level 5 after 64 MiB, as before | 3.57, 3.86, 3.53 | | 2,971 |
| **Level 3 throughout** | 2.75, 3.16, 2.71 | | 2,995 |
| Restore writes six chunks at a time | | 5.57, 1.74, 1.55 | |
| **Restore writes whole batches** | | 5.42, 1.55, 1.38 | |
| restic | 5.86, 5.91, 6.00 | 5.62, 6.65, 5.79 | 2,944 |
| rustic | 6.21, 9.77, 6.40 | 1.14, 1.85, 1.19 | 2,933 |
| `cp -a`, with and without `sync` | 2.32, 2.64, 2.54 | 1.45, 1.60, 1.45 | |

Level 5 bought 0.8% for a quarter of the time. It now runs only where it is free: while every upload slot is taken, which
on a real network is most of the time, and for small files.

## Two cores: the limit

Client and node share the two cores, and both stay busy, so only less work can help.

| Attempt | First backup | Restore | Cost |
|---|---|---|---|
| Before all this work | 11.9, 13.1, 11.5 | 6.1, 6.9, 5.9 | |
| The changes above | 11.2, 13.2, 11.7 | 9.1, 6.3, 6.2 | |
| Whole batches in place of six chunks, which stay in the cache | | 9.0, 6.2, 5.8 | |
| zstd level 1 | 11.7, 11.7, 11.1 | 6.3, 7.3, 6.7 | 0.6% more stored |
| Socket buffers of 512 KiB, for fewer wake-ups | 16.3, 12.4, 11.1 | 7.1, 6.8, 6.7 | Memory for each connection |
| No round trip after compressing, no hash after decrypting | 12.9, 11.4, 12.5 | 6.2, 5.8, 5.9 | Silent damage |
| No compression at all | 10.6, 9.0, 10.6 | 7.6, 6.1, 9.2 | 50% more stored |
| bupstash | 13.2, 12.0, 16.9 | 15.2, 12.1, 13.9 | |
| rustic | 19.8, 18.7, 21.6 | 4.9, 4.2, 4.6 | |
| The goal | 6.6 | 2.3 | |

The noise is large: the variant that changes only the restore made its first backups in 14.0, 15.9 and 17.6 s. But even with no
compression a backup is far from the goal, and even with no verification a restore is. None was kept.

The profile is flat. Of 19 CPU-seconds in a first backup, zstd's compression takes 28%, the node 21%, copies 9%, and cutting, hashing
and the check of what was compressed 5% each. A restore takes 12.7 CPU-seconds, a quarter of them on the node, where the goal
allows 4.6. Every byte crosses a socket and TLS, twice encrypted, which the peers on a local folder are spared. On the same two
cores the goal needs a client that writes to the node's disk itself, and that is not a store for a fleet.

## The last alternating runs

Three runs each, on an otherwise idle 32-core machine, against the commit before all this work ("Measure the window on the final code, and
against the baseline"); seconds.

| | Before | After |
|---|---|---|
| Large files, 32 cores: first backup | 5.86, 5.17, 10.81 | 2.94, 3.23, 3.13 |
| Restore | 2.71, 2.48, 5.38 | 1.49, 1.45, 1.53 |
| The Linux tree, 32 cores: first backup | 1.60, 1.46, 1.92 | 1.39, 1.27, 1.42 |
| Restore | 1.82, 1.72, 1.73 | 0.95, 0.92, 0.89 |
| The window at 4+2, which should not move | 1.63, 2.09, 2.05 | 1.78, 1.63, 1.90 |
| Large files, 2 cores: restore | 6.26, 6.49, 7.10 | 6.58, 8.85, 8.68 |
| Unchanged | 0.008, 0.008, 0.009 | 0.012, 0.018, 0.018 |

The last two rows looked like a cost. But only the new commit had shared its runs with the peers. Alone, the restores took 6.51, 6.21
and 6.11 before and 5.52, 5.97 and 6.17 after, and an unchanged backup 0.007 to 0.009 on both. The manual gives the slower figures, as
they are the ones taken beside the peers.

## Memory

The goal for memory had been measured on small files and one node. With large files at 4+2 the old code peaked at 262 MiB on 32 cores,
over the goal, and six uploads made that 278. Uploads are now counted in bytes of shards, and backups share eight arenas like the other
commands: 236 to 239 MiB.

Keeping batches together needs a buffer to seal into. It was sized by content, which a batch of trees outgrows, and each grown
buffer then went into the pool, where nobody asked for its size. A second host with ten million files reached 594 MiB. No test
noticed; `cairn-lab client memory`, written that hour to give the goal a command, did.
