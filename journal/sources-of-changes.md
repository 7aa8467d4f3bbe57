# Learning which inodes have changed

## The problem

Every backup looked at every inode. With 0.1% of 25 million files changed, that took 408 s at rest and 802 s in use. A bare walk in C
takes half of Cairn's processor time, so a faster walk could gain a factor of two at most. The backup has to be told where to look, by
something that is exactly as right as the stamps are.

All times here are from a virtual machine that was overloaded throughout, with loop devices in memory.

## Which sources are exact

A prototype made about 5,600 seeded changes on each file system, in the 46 ways that `dev/judge` now has, and compared each source with a
full reading.

| Source | Missed on ext4 | On XFS | What it misses |
|---|---|---|---|
| fanotify, with closes | 398 | 403 | Mappings and AIO while the file stays open |
| `writeback_mark_inode_dirty` | 2,100 | 3,901 | Names and xattrs |
| `ext4_mark_inode_dirty` | 566 | | xattrs, ACLs and flags, which call `ext4_mark_iloc_dirty` directly |
| That, with `ext4_journal_start_inode` or a kprobe, and the writeback event for `lazytime` | 0 | | |
| `xfs_inode_pin`, with `xfs_update_time` for `lazytime` | | 0 | |
| The inodes on the device | 0 | 0 | |
| XFS's bulkstat | | 0 | Nothing, but it held 1.4 GB of the kernel's memory for 2.5 million files |

BPF was exact where it loaded, and isn't needed. Btrfs' search by generation missed nothing after a `syncfs`, and a fifth after a commit
alone. The sources as built then missed none of about 100 changed inodes in each of nine runs on each of Linux 5.10 and 6.12, above RAID 1,
dm-crypt and LVM, with and without `lazytime`. The tests run the journal there on 6.1, and every source on loop devices on 7.3.

## State that needs no commit

The first plan was a file of prints for each job, renamed into place once the backup had committed. Two jobs then keep two copies of 250 MB,
and every path by which a commit fails or a parent is forgotten has to leave the right copy behind.

Instead each source remembers *when* an inode last changed, and a snapshot keeps only a token. The table of prints has the number of the last
scan in which each print differed. If that is no later than the token's scan, all scans since have seen the same print. This holds in any order
of scans, so a scan of an older snapshot can follow one of the live volume. A row that is missing counts as changed, so a damaged table only
costs visits, and it needs no sync. An older copy of the table could reuse a number, which is why each scan also has a random id.

Packing a print of 48 bits with the number would have saved a fifth of the file. A fleet of 4,000 servers makes 10^12 changes a year, so that
would have missed one in about 300 years. It wasn't worth two bytes.

A folder can change twice in one tick of the clock, with a scan in between. The walk never cared, since it listed every folder. So an inode
whose ctime isn't older than the scan, or than the volume's snapshot, gets a print that equals none.

## The scan

| Inodes | ext4: MB, processor s | XFS: MB, processor s |
|---|---|---|
| 250,000 | 64; 0.14 | 128; 0.16 |
| 800,000 | 204; 0.33 | 409; 0.38 |
| 2.5 million | 640; 0.8 to 1.8 | 1,280; 1.2 to 1.4 |
| 25 million | 6,401; 12.5 to 14.0 | Not measured |

The last row's tables were filled with copies of one inode. It took 9.8 to 11.8 s on two cores in a cgroup of 256 MiB, and the process had 16 MB.
`dd` read the same bytes in 3.1 to 3.6 s. At the 500 MB/s that a backup may read, the device takes 12.8 s, and twice that for XFS. Eight reads are kept
in flight, because XFS's inodes lie in pieces of 32 KiB.

**ext4 is read through the page cache,** which it shares with the mounted file system. Direct reads for the pages that aren't cached would spare a copy. But
ext4 reads by buffers and doesn't mark the page as up to date, so `mincore` can't be relied on to name the pages that are newer than the disk. That wasn't built.

**XFS's inodes lag behind its log.** The prototype waited until the log's tail had passed the head of the moment, which took 31 s. That isn't exact: an inode that
is logged again moves ahead in the log without being written. So the scan reads the log from tail to head, and counts each inode that it names as changed.
That takes no wait. It costs needless visits to the inodes of the last half minute, in this backup and the next.

After a gap, the prints may be a day old, so that backup visits a day's changes.

## The journal

- **It is a list of sets by period,** and not a table of inodes with times. A virus scan that moves 25 million atimes is then a few megabytes of bitmap, where a table of
  two million rows would overflow and blind the daily check. Older periods are joined, so a week takes under 250 of them, and an hour comes back at most a sixteenth too large.
- **The backup makes the test, and not the service,** which would need privileges for it. It is made once in a run, on a file system in memory. On the host's own volume it
  [did harm](bugs/test-of-journal-harms-host.md).
- **An event can come before its change,** so a token's mark is a settle time early. The second backup after the service begins to follow a volume is therefore a scan.
- **The kernel's counts are balanced before each answer.** They show overruns, and events that another reader of the buffer has taken.
- **A volume is followed from the first question about it,** so storage nodes, which have the same package, pay nothing.

`cairn-judge load` runs only the system calls of a mail delivery, and of a database's transaction, in turns with and without the journal. These are processor
microseconds for each, as medians.

| | The load | Added to the program | The service, reading each core every 20 ms | The service now |
|---|---|---|---|---|
| Mail on ext4 | 158 | 18 | 27.9 | 6.7 |
| Mail on XFS | 146 | 11 | 4.0 | 2.1 |
| Database on ext4 | 40 | 4.5 | 1.6 | 1.2 |
| Database on XFS | 42 | 1.0 | 1.0 | 0.3 |

The service now sleeps until a core's buffer is a tenth full, and passes over an inode that it has just noted. The two weren't measured apart. The program's column is mostly noise: each pair
of quartiles lies on both sides of zero. In a profile, the tracing functions had about 3% of the samples of these loads on ext4, and 1% on XFS. The process has 4 MB, the kernel's buffers 24 MiB, and
the sets at most 16 MiB.

The kernel now drops the events that others make needless: the writeback event unless it is for a lazy time, and the starts of handles for writes, blocks, names and truncations. That leaves about 27 of a
delivery's 36 events on ext4, and almost none of a database's five. The trace also uses the cheapest clock. Differences of a percent drown in this machine's noise, so these are shares of `perf`'s samples
in the tracing functions, and the service's own processor time over the load's. Each is one run.

| | ext4: tracing, service | XFS |
|---|---|---|
| PostgreSQL 15 under `pgbench` | 0.9%, 0.4% | 0.5%, 0.3% |
| Dovecot's `dovecot-lda`, 200 messages | 0.5%, 0.4% | 0.3%, 0.4% |
| A database's bare system calls | 1.4%, 0.6%; the service had 2.5% before | 1.2%, 0.4% |
| A delivery's bare system calls | 3.8%, 2.2%; the service had 3.5% before | 1.5%, 1.7% |

A second trace of ext4's events was on during the first two rows, so their shares on ext4 are too high. The process had 26 MB, beside the kernel's 24 MiB and the sets' 16 at most.
A profile of the service then had a seventh of its time in going through the map of volumes, and two fifths in waking up. It now uses a list, and wakes at a fifth of the buffer. That wasn't measured again.

So real mail and database servers stay under 2%, and a loop of nothing but their calls doesn't. What stands in the way is that ext4 marks an inode dirty 22 times for one message, and a filter can't
remember what it has seen. Only BPF could, which this kernel refused to load.

## XFS's marks

XFS names an inode once in each checkpoint of its log, so a mark counts only if a new checkpoint begins after it.

| Option | Verdict |
|---|---|
| An `fsync` of a file of our own | It [harmed the host](bugs/test-of-journal-harms-host.md) |
| A `syncfs` for each mark | It was built first. The backup waits for all the host's dirty pages, and would do so in each round |
| Follow `xfs_inode_unpin` too, and count pinned inodes as changed | Not built. It doubles the events, and after a gap nothing tells which inodes are pinned |
| Assume that the log is written every 30 s | Not built. That is a setting, and no fact |
| **Take a second pin of one inode as proof of a new checkpoint** | Built |

The service remembers 256 pinned inodes for that, and a mark lies back at the last such proof. If that is older than a quarter of the settle time, the volume is nearly idle, and the
backup syncs it once. Later marks of the same backup never sync: at worst they repeat its first.

## ZFS has no source

`zfs diff` lacked a name for 20 of 21 inodes with hard links. The objects of `zfs send -i BOOKMARK` missed none of 73 changes. On OpenZFS 2.1 they cost this:

- **A bookmark makes the operator's `zfs rollback` fail,** with "more recent snapshots or bookmarks exist". So does a kept snapshot. A backup may not make another
  program's call fail, and hypervisors roll back routinely. This decided it.
- 20 changed files among 20,000 named 640 objects, since a block holds 32. At 0.1% changed, that is 800,000 visits on the largest server.
- The stream has the data too. 64 writes of 4 KiB to a large file gave 8.4 MB, which the backup would then read again.
- Each backup would add 573 bytes to the pool's history. That is a ring, and it is the only evidence of a rollback.

A pool whose operator already keeps snapshots could lend the newest as the base, with no bookmark. That hasn't been tried.
