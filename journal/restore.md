# How a restore reads and writes

All figures come from a shared 32-core virtual machine whose load average was 60 to 250, with one node on loopback
and the target on tmpfs. Wall times there vary by a factor of two, so each comparison alternates its runs, and
memory and processor time are the firmer figures. The tree is Linux 6.1 (78,655 files, 1.2 GiB) unless named.

## The problem

A restore has four limits that pull apart: round trips (a folder's listing is known only once its parent has been
read), scattered chunks after many nights, the kernel's cost of creating files, and 128 to 256 MiB of memory for
any snapshot.

## Order of the tree, not order of the packs

Sorting all of a snapshot's chunks by pack reads each pack once, but it needs memory for every chunk, writes files
in random order, and must keep each one unnamed until its last chunk arrives. We cut the walk into batches of 2 MiB
and merge reads only within a batch. A night's changes lie in its packs in the order of the tree, and collection
keeps their order, so a batch costs at most one read for each night. A small file is then verified
in full before it is created, and needs no rename. We didn't build the other order; `cairn-lab aging` measures what
scattering costs this one. On cold disks it cost too much, and [cold-restores.md](cold-restores.md) has what replaced it.

## Round trips

The walk keeps one list of finished entries and unread tree chunks, and reads all that are near its front in one
batch. Through a proxy that adds an 80 ms round trip:

| Command | Seconds |
|---|---|
| `ls` of all 5,000 folders | 5.7 (a locate and a read for each folder, one at a time, would take 800) |
| `restore` | 8.8 |
| `restore --path drivers/usb` | 3.1 |
| `check`; with `--read-data` | 5.1; 11.2 |

A lookup by path still costs two round trips for each level: 1.8 s for a folder five deep.

## Memory: mostly the allocator

| Attempt | Peak, MB, on 32 cores | Outcome |
|---|---|---|
| Decode in the reader, write later ("Restore, list, compare, dump and check snapshots") | 317-416 | replaced |
| Keep chunks compressed, and decode on the thread that writes ("Decode a restore's chunks on the thread that writes them") | 291-307 | kept: 6.5 s of processor time against 7.2-8.0 |
| The same with `MALLOC_ARENA_MAX=1` | 94 | showed what was really in use; 11.3 s of processor time |
| Decode tree nodes as they arrive, and box the walk's items | 210 | kept |
| mimalloc | 357-479 | dropped: it too keeps a heap for each thread |
| Fixed mmap and trim thresholds | 136 | dropped: `ls` of 10 million files stayed at 279 |
| A smaller window for a crowded walk | `ls` of 10 million: 267, against 238-279 | kept as a bound, but the guess that the list was the cause was wrong |
| Eight arenas | 85; `ls` of 10 million: 132 | kept, at 18% more processor time, and more when the machine is overloaded |

The first guess was that 96 MiB of decoded content in flight was the cost. Most of it was glibc: any of 50 threads
may decode a whole round, and each thread's arena then keeps that much.

What still grows with a snapshot is the table of files that have several names, at about 130 bytes each by the
size of its records. A tree doesn't record link counts, so no entry can be dropped early.

## Large files

Buffered writes to one file take its inode's lock, so threads gain only on different files. The planner runs some
4 GB ahead, and each long file queues for memory one batch at a time, which makes them take turns. They [no longer do](cold-restores.md#the-price).

With one node, the next limit was the single task that decrypts a connection. Four files of 300 MiB, in seconds:

| | Runs |
|---|---|
| One connection | 2.04, 2.42, 1.93, 1.62 |
| Up to four | 1.55, 1.48, 1.06, 0.83 |
| `cp -a` | 1.06, 1.00, 1.02, 1.07 |

It takes 3.4 s of processor time to `cp`'s 1.0, so on two cores it can't match that floor: two decryptions, a hash
and the socket's copies come on top of the write.

## A file of zeros

One restore in a benchmark, of some 200,000 that day, exited with 0 and didn't compare equal. The files were gone by then, but the
fleet is seeded, so the original could be made again and the wrong hash tried against guesses: an older night, a flipped bit, a
stretch of zeros. It was that of nothing but zeros.

If a long file's entry was the very step that filled a batch, that batch got a part of the file with no pieces. When this part
was written just after the last real one, both found the draft covered. One published the file, and the other a new, empty
one of the same length over it. A tree built to hit that step gave zeros in 646 of 3,000 restores; the stored data was sound.

The write that covers a draft now takes it, so it can't be finished twice, and the planner makes no empty part. The simulation
doesn't run this code, and the independent check's trees had not met the case. What caught it was comparing every restore of
every benchmark.

A search for more of the kind found none. Trees were built at, and one either side of, the sizes of batches, sections, runs of
names, pages of names, inline files and paths, with holes and hard links at those edges, and many were edited and backed up again.
Under contention for cores, some 40,000 restores, 1,350 archives and 204 mounts matched their sources in bytes, modes and times;
the code before the fix failed 3 of 8,280 of the same restores. Of 408 diffs none missed a change, but four marked a file whose
holes alone had changed, as `diff` compares lists of chunks and reads no content.

## Confinement without a descriptor for each folder

Holding each open folder's descriptor would tie depth and parallelism to the limit on open files. Each batch
instead opens its folder from the target with `openat2`, which refuses symlinks and `..` in one call, in pieces if
the path is longer than the kernel takes.

## The read commands beside the peers

Seconds, from empty caches, with one node and one copy, on tmpfs. These are single runs on a shared 32-core AMD EPYC
virtual machine with a load average of 60 to 260, so only ratios of two or more mean much.

```console
$ cairn-lab reads linux-source-6.1 --part drivers/usb --tools cairn,restic,rustic --runs 1 --dir /dev/shm
$ taskset -c 6,7 cairn-lab reads linux-source-6.1/arch --part x86 --tools cairn,restic,rustic --runs 1 --dir /dev/shm
```

| | 32 cores, 78,655 files: Cairn | restic | rustic | 2 cores, 16,793 files: Cairn | restic | rustic |
|---|---|---|---|---|---|---|
| `restore` (`cp -a`: 4.3 and 0.79) | 2.8 | 12.8 | 8.1 | 1.06 | 3.2 | 1.6 |
| `restore --path` | 0.12 | 0.89 | 0.31 | 0.12 | 0.92 | 0.21 |
| `ls` | 0.43 | 2.2 | 0.65 | 0.12 | 0.91 | 0.17 |
| `diff` of equal snapshots | 0.02 | 1.7 | 0.91 | 0.01 | 0.84 | 0.23 |
| `dump` of everything | 3.0 | 12.7 | 5.6 | 0.60 | 2.8 | 1.0 |
| `check` | 0.47 | 1.1 | 0.95 | 0.12 | 0.86 | 0.18 |
| `check --read-data` | 1.2 | 3.8 | 2.8 | 0.42 | 1.2 | 0.91 |

About half a second of each restic figure is the derivation of its key from a password.

| Larger inputs, on the same machine | Seconds | Peak memory |
|---|---|---|
| `restore` of Linux 6.1 | | 99 MB on 32 cores, 70 MB on 2 |
| `restore` of 3 million files, most of them empty | 30 | 115 MB |
| `ls` of 10.2 million files | 23 | 132 MB on 32 cores, 72 MB on 2 |
| `snapshots` with 56,002 snapshots | 0.6-0.9 | 77 MB |
| `check` of those, each in a pack of its own (449,036 chunks) | 33 | 243 MB |
