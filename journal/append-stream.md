# One append stream a disk

## The problem

A spinning disk took 31 MB/s of shards, where it can do 180. Each large shard cost a create, a sync, a rename and a sync of its
folder. A node of 240 TB would also have had 229 million files to name at each start, and needed about 24 GB of RAM.

## What a sync costs

A file was written and synced on an ext4 that was capped at 150 operations and 180 MB a second. These are milliseconds a sync.

| Bytes a sync | Appended | Direct, appended | Direct, after `fallocate` | Over zeros | Direct, over zeros |
|---|---|---|---|---|---|
| 16 KiB | 37 | 44 | 24 | 10 | 10 |
| 2 MiB | 44 | 64 | 44 | 18 | 30 |
| 16 MiB | 121 | 241 | 230 | 94 | 212 |

Two guesses were wrong. `fallocate` doesn't spare the journal, since the first write to each extent must still be recorded. And
direct writes were the slowest: from ordinary pages, this device takes only 512 KiB an operation. So writes go through the page
cache, and batches of up to 48 MiB make the journal a small share.

## Files in batches, or one stream

Both were built. The first is the commit "Sync the files of large shards in batches".

Real nodes ran with a capped loop disk each, and 24 hosts backed up 100 MB of noise each at once. One host's backup was restored
and compared after each run. The builds took turns with `dd conv=fsync` on the same disks, on one machine whose 32 cores had a load of
190 to 320. The figures are for one disk, from every run.

| Code | | MB a second | Writes |
|---|---|---|---|
| 4+2, 6 disks | `dd` | 96, 134, 131 | 507-513 |
| | The stream | 95, 68, 121 | 585-645 |
| | Files in batches | 48, 53, 52 | 1,151-1,176 |
| | Released | 31, 29, 27 | 1,354-1,519 |
| 8+3, 11 disks | `dd` | 105, 136, 120 | 252-263 |
| | The stream | 49, 58, 100 | 316-415 |
| | Files in batches | 36, 41, 40 | 607-628 |
| | Released | 24, 24, 27 | 597-677 |

At 4+2 the stream got 99%, 51% and 92% of the floor. At 8+3 it got 47%, 43% and 83%. The goal is 70%. The cap allows the slow
runs' writes in about half the time that they took, so their likely limit is the shared processor. That hasn't been shown on separate machines.

A fleet of uneven hosts (`cold web --hosts 16 --nights 0`, 4+2, one run) took 11.8 s, against 11.6 with batched files, 15.9
released and a floor of 2.6 to 4.6. On one node, 12 such hosts took 9.9, 10.9 and 16.7 s, and the floor was 8.6 to 9.2.

The stream also wins on what the benchmark's small store hides. With files, reading a shard on a cold disk costs a seek for its
folder entry and one for its inode. A full disk of 32 GiB volumes has about 600 inodes, which stay in memory. Their extent lists
are read once, and then compete for the page cache.

The design put the stream's table on the SSD. It stayed beside its volume: a table is written once in 512 MiB, a disk without
its tables would take 31 hours to scan, and `recover` needs removals to be on the disk itself.

## Freeing space

Large shards had files because volumes were compacted by copying (`disk-layout.md`). Now holes are punched where they lay, after
the table that drops them is durable. A disk too full for that table punches first, and a crash then brings removed shards back as
rotten, to be swept again.

Holes have a price as the disk ages, as deleted files do. A 32 GiB ext4 was kept at one fill for 60 rounds, and lost a random
twentieth of its shards in each. That is the worst case, since shards that were written together tend to expire together.

| Shards | MB an extent of new writes, at 70% full | At 90% |
|---|---|---|
| 2 MiB (4+2) | 4.8 | 2.2 |
| 1 MiB (8+3) | 2.5 | 1.0 |

If each extent costs a full seek, such a disk writes at 68-80% of its speed when 70% full, and at 45-65% when 90% full (projected).
Only copying large shards would avoid that, so the guide says to stay under 70%.

A regression that the tests caught: a scan can't tell rot from a torn write, so after a restart one rotten block cost a large shard
all its sound ones. The newest shards now get a table once the disk is idle, or rot is found.

## Small windows

A night of ten small hosts writes 10 MB, and waits for syncs. These are three nights of `cold web --hosts 10 --megabytes 30`.

| Zeros written ahead | Window, s | Writes | MB written |
|---|---|---|---|
| None | 1.30 (0.69-1.54) | 68 | 10.4 |
| Up to 2 MiB, by a small batch that lengthens the file anyway | 0.80 (0.71-0.97) | 66 | 16.5 |
| Also 32 MiB at the start | 0.73 (0.64-0.81) | 50 | 10.1 |

The second was kept. The third helps only the first 32 MiB of a window, which on the target is nothing. The floor for these bytes
is under 0.1 s, so such a window is far from it: what is left is each host's own work, and two syncs in a row that rule 1 requires.

## Memory and the cold start

The catalog is sorted pages of 24-byte entries. `cairn-lab cold-start` loads real tables for full 20 TB disks at 8+3, from
capped, freshly mounted file systems. It measures the shelves alone, without the ledger and the index.

| Disks | Shards | Loaded in, s | Reads a disk | Peak RAM, GB |
|---|---|---|---|---|
| 2 | 38 million | 15 | 1,542 | 0.99 |
| 12 (240 TB) | 229 million | 31, on a loaded machine | 1,624 | 5.91 |
| 1, with three quarters of each volume punched out | 19 million | 19 | 2,462 | 0.49 |

After a crash, a disk also scans up to 512 MiB, which should add about 3 s.

A lookup used to ask each disk in turn. A table of which disk has what would cost memory, and have to be kept in step. Instead each
object ranks the disks by a hash, and is stored on one of its first four. A lookup of a shard that the node lacks still asks all.

## On an SSD

`cairn-lab shelf`, three alternating runs each on a heavily loaded machine. The figures are backups a second.

| Pack, and how many at once | Before | The stream |
|---|---|---|
| 20 KB, 300 | 2,794 (2,477-5,483) | 3,591 (2,193-4,810) |
| 2 MB, 300 | 324 (233-364) | 405 (352-473) |
| 8.4 MB, 64 | 72 (52-79) | 67 (55-80) |
| 8.4 MB, 4 | 29 (23-36) | 22 (20-26) |

The last row may be a real loss: a disk now has one sync under way at a time.

## Sharing a disk

Strict priority would starve repair through a window of many hours, and fixed rates waste an idle disk. So purposes share a disk by
weight, counting a seek as a megabyte. A removal pays in advance and doesn't hold its turn, since one long compaction would otherwise
stop the backups. Compaction itself is not yet paced. The weights have been tested only against a simulated disk.

## Power cuts

The shelf's tests cut the power, kill the process, fail a sync and fill the disk before each change of four workloads. They caught
each of three planted bugs: holes before the table, a rotten file that displaces its replacement, and no zeros ahead. A fourth went
unnoticed because the code that it removed was redundant, and that code is gone.

On a real kernel, `cairn-lab faults load` ran while every node's ext4 was shut down at once without flushing its log, every 3 to 7 s.
One node at 1+0 took 18 and 19 cuts, and six at 4+2 took 15. Nothing acknowledged was lost, and `check --read-data` passed each time.
In the first run, two backups that the load had stopped were ended by a signal, about when the shell that started the run ended.
That didn't recur once the run was detached from its shell, and its cause wasn't established. A loop device keeps what it was given, so these runs don't
test a disk's own write cache.
