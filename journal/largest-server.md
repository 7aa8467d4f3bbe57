# A server with 25 million files

The largest server's hour had only been projected, at 4 minutes when still and 8 when busy. It has now been run, and took 7 and 13. No change that was tried gained a tenth.

## The runs

Each had two cores of an overloaded machine and a control group of 256 MiB, without link-time optimisation. There were ten files to a folder, and 0.1% had changed. "Busy" also replaces ten a second. The floor is a bare walk in C, on one thread, under the same limit.

To fit in 9 GB of memory, the ext4 had blocks of 1 KiB and files of ten bytes, which lie in their inodes and in Cairn's listings. Real files have chunks, so their cache and inventory are larger. Five programs made the tree at once, so its inodes may be mixed.

| Files | | Runs | Wall, s | Processor, s | Peak MiB | Read, GB |
|---|---|---|---|---|---|---|
| 2.5 million | Floor | 2 | 35-40 | 29-30 | | 1.6-1.9 |
| | Still | 1 | 29 | 51 | 88 | 3.9 |
| | Busy | 6 | 40-103 | 71-97 | 105-118 | 4.5-8.5 |
| 6 million | Floor | 1 | 104 | 76 | | 5.8 |
| | Still | 1 | 69 | 122 | 127 | 10 |
| 25 million | Still | 1 | 408 | 554 | 144 | 63 |
| | Busy | 1 | 802 | 1,251 | 268 | 201 |

All exited 0; none was restored. The last had the first change below. A peak includes the program's own pages, which another group paid for. The first backup took 535 s on four cores in 512 MiB, with a peak of 292.

A still tree takes 1.6 to 1.7 times its floor. Both smaller sizes predict its processor time to within 8%, but its wall time 29% too low. The busy tree's processor time is predicted 22 to 43% too low, so that projection doesn't count.

## Where the time goes

| Share of a still backup of 25 million, over eight seconds | |
|---|---|
| `stat` | 51% |
| Our own code and the C library | 22% |
| Reading the file cache | 9% |
| Listing folders | 6% |
| Across those: reclaiming memory; finding inodes' blocks; the kernel's hash chains and locks | 16%; 9%; 11% |

- **Memory binds.** The process had 88 MB and the kernel's objects 130, which left 50 for pages. So blocks are read again and again: the tree and the cache have 11 GB. A busy backup's watches take most of the rest. Its first look and sweep took 493 s, and its recheck 227.
- **This kernel is no typical one.** It is booted with 65,536 hash buckets for inodes and 131,072 for names, so a `stat` slows down with all that the machine has cached. With 2.5 million inodes cached and others being made, the chains and their lock
  took over half of a backup, and the floor 76 s in place of 30. That may be the spread in [earlier figures](leaves-in-place.md). The runs above had 0.3 to 0.5 million cached. The cache's disk also reads 8 MiB ahead.

## What was tried

| Change | By itself | Kept |
|---|---|---|
| The recheck asks for no handle of a folder in an unlisted folder. That call reads the inode while all threads wait for a lock | Six pairs at 2.5 million: 22% fewer sleeps and 4% less processor time. Wall time was lower in five, by a median of 11%, but the load's noise was larger | No. It is worth timing on a quiet machine |
| Once the cache's places have spilled, remember those of the block last read, in 4 MiB | Three pairs of eight seconds at 25 million: 17-22 microseconds a name before and 16-20 after, with as many bytes read. The guess that those lookups cause the extra reading wasn't borne out | No |

## Why the recheck can't be confined

It is tempting to pass over a file that was unchanged at its first look, since a later write belongs to the next backup. But let `b` have its turn, and then run `cp a b; rm a` before that of `a`. The content of `a` existed throughout, and would be in the snapshot under neither name, with exit 0.
The manual promises that it is saved. Any file can be `b`, [no event names every write](recheck.md#why-events-dont-guide-it), and on a busy server some old file always goes unread. So only a weaker promise or a volume's snapshot spares the second look.
