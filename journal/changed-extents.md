# Reading only the changed ranges of a large file

## The problem

Once a changed file is read at the disk's full rate, a host with 100 GB of databases still needs ten minutes, though 2% of the pages have
changed. Floor 1 reads each changed file. Floor 2 reads only the 64 KiB pieces that were written, and takes a third of that time.

## What could know the changes

These are a prototype's figures: a script, 1 GB, seconds on night 28, skewed changes. Floor 2 was 1.6.

| Way | Seconds | What the host pays | Verdict |
|---|---|---|---|
| Reread | 5.0 on XFS, 10.6 on Btrfs | Nothing | What is done in any doubt |
| An XFS reflink, compared with the live file | 7.5 | Its own scans fall from 200 to 16 MB/s, and writers wait 93 s for a clone of 100 GB | Never |
| Clones of changed ranges only | 4.9 | The same fragments | No |
| A Btrfs snapshot and `send --no-data` | 6.0 | Ruins files without copy-on-write | No |
| Btrfs extent items against a saved list | 4.6 | Nothing | Built, the default |
| A record of written sectors | 1.8 | A resident service | Built, optional |

## The design

Both ways share one list: for each stretch of the file, where it lies. A range is unchanged if it lies where it lay, and that place
can't have been written. Holes and unwritten extents are never listed, so they are always looked at again, which costs no read.

- **A list is named by the id of the content that it describes**, with the series, mount, inode and time of birth. So it needn't be committed with the
  snapshot: the list of a failed backup is simply never asked for. The list before is kept until its successor has been the parent's.
- **Kept ranges are like holes** to Read, and Cut takes the old regions through the same test as ever, so expired patches, newly closed files and lost
  chunks are read. A short region beside a changed one is read too, since forced cuts would otherwise pile up.
- **The mount must be the same.** A disk can be written by another machine, or put back to an image, after which Btrfs gives out the same generations again.
  `--trust-timestamps` lifts that for Btrfs only, and the commit before listing is what makes a crash safe then.
- **A file that may have been written during the read is listed again.** If a kept range changed, the file is named as changed. What moved is dropped from the new list.
- **A 28th is read anyway**, in stripes of 2 MiB, and hashed against the old regions. One contiguous slice was the first plan, but as a file grows its slices
  slide, and leave gaps. Comparing the new tree with the old would have raised false alarms, since cuts move.

The service refuses a disk that can be written past its trace in the ordinary course: one that other machines can reach, and a loop device whose image others than root may write.
What is still missed until that check finds it: a write beneath the mounted device by root or a hypervisor, which no kernel can tell from a disk's own fault, and a range that is cloned away, overwritten, read and cloned
back within one reading of its file (on XFS, only if it is unshared both before and after). On Btrfs, only files that go on changing are checked.

**A file that comes to rest** on ext4 or XFS goes on having a 28th checked, for 27 more backups. These figures are computed, for a table of 500 GB and 500 MB/s.

| Rule | The worst backup reads | A write beneath the mount lasts | Verdict |
|---|---|---|---|
| The first backup at rest reads it all, as in 0.4.0 | 500 GB: 17 minutes | 27 backups | Breaks an hourly window |
| Leave it to the [spot checks](spot-checks.md) | 0.7 GB | 28 days, or 224 if nightly | A weaker promise |
| **Go on with the 28ths** | 18 GB, as while it changed: 36 s | 27 backups | Built |

A table that is written once a day also had been read whole once a day. The price is that a restart within those 27 backups has the file read whole, as it has one that still changes.

## The trace buffer, or eBPF

Only the trace buffer was built. The bitmap was weighed by argument, so its column has no measurements.

| | Trace buffer | A bitmap kept by eBPF |
|---|---|---|
| Each write | 0.8-0.9 µs more at the median, and 3.2 µs of the service's processor time | Probably less, with no service at work |
| Can lose writes | Yes, if the service stalls. That is seen, and costs one whole reading | Only if the program is skipped for recursion. It would need the same check against the count |
| Outlasts a restart of the service | No | Yes, if pinned |
| Needs | tracefs, and uid 0 with no capability | `CAP_BPF`, `CAP_PERFMON`, BTF, a loader, a second compiler, and a loop over a discard's range that the verifier accepts |

The latency is of direct 16 KiB writes to a loop device in memory, which take 14-16 µs, with the event switched on and off 100 times, in two runs. That is 5.5%
there (7% and 15% of the mean, on a crowded machine), and would be under 2% on any disk that takes 50 µs. eBPF would pay above about 100,000 writes a second, where
the service takes a third of a core.

The record is a 16-bit number for each 4 KiB: the last backup's mark when it was written. So any number of jobs can ask, each since its own mark, and memory is
bounded. The service needs no settings, since it starts on a disk when a backup first asks, and that backup must read the file whole anyway.

**Checking the count.** "At least as many as the disk had counted" is wrong: on a busy disk, later writes hide a lost one. The check looks for moments in which
the count stands still, and wants the same difference three times. With eight writers at 53,000 writes a second, 282 checks took 6 ms at the median and 150 ms at worst, and
none gave up the record. A service that was paused for 170,000 writes gave it up.

**Partitions, LVM and RAID.** Every test runs in a partition. Stacked devices were refused at first, and have [an entry of their own](stacked-devices.md).

## Figures

`cairn-lab night --files 0 --history 27 --seed 1 --file-system KIND`, with `--watch-writes` on ext4 and XFS: four tables of 1.16 GB in all, on the modelled disk, nights 28 to 30,
four crowded cores, the dev build, every restore compared. Seconds are the median, with the range. `--watch-writes` keeps the mount, so inodes are cached there, for the floors too.

| | ext4 | XFS | Btrfs |
|---|---|---|---|
| Floor 1 | 6.1 | 5.9 | 7.6 |
| Floor 2 | 1.9 | 1.9 | 4.0 |
| Reading whole files | 8.1 (8.1-8.5), in an earlier run | | 17.7 (17.1-18.0) |
| **Changed ranges** | **4.1** (3.8-4.2) | **3.7** (3.6-3.9) | **9.2** (9.1-9.3) |
| Times floor 2, and the goal | 2.1; 1.5 | 1.9; 1.5 | 2.3; 3.5 |
| The same without signatures (`--base-cache 0`) | 3.1 (3.0-3.1), and 43 MB sent in place of 8 | | |
| MB read from the disk; when whole | 297; 1,308 | 286 | 298; 1,313 |
| Processor seconds; when whole | 0.7; 1.0 | 0.8 | 1.3; 3.9 |

Of the files, 12.5% is read (12.1-12.8% over 58 nights), which is the goal's eighth with nothing to spare. The nightly 28th is about 3.3 of those points. A changed
page costs its whole chunk, since a patch's row names the hash of all the chunk's bytes.

At that point ext4 and XFS missed their goal. The signatures were as many bytes as the changed data, and cost 1.0 s.

| Each step's own gain, in seconds | ext4 | Btrfs |
|---|---|---|
| 500 MB, nights 4 and 5, in turns: the ranges one at a time, directly | 2.5 | 4.4 |
| A section's ranges requested all at once, through the page cache | 1.7 | 3.0 |
| 1.16 GB, nights 28 to 30, in separate runs: that same code | 3.8 | 22.3, **worse than reading whole** |
| The ranges of many sections, up to 128 MiB, in the disk's order | 4.1 | 9.2 |

The wrong guess was that a section's 20 ranges give the disk enough to sort. They do on a young file, but after 28 nights of Btrfs each section has pages in 28 places. The wide sweep gains nothing on ext4,
and may cost 0.3 s there.

## Down to the goal

The head's log showed 1.9 ms of positioning for each request, for the floor and for Cairn alike, and hardly any idle time. So only fewer bytes and fewer seeks could help.

| Step, in turns with the one before, on ext4 and a busy machine | Seconds | Seeks | MB read |
|---|---|---|---|
| [Coarser signatures for quiet sections](signatures.md#quiet-sections) | 3.8 to 3.3 | 1,027 to 991 | 274 to 186 |
| Requests of up to 1 MiB, and sweeps that end at a section that lies in order, stay four sections ahead, and aren't waited for. These weren't timed apart | 3.1 to 3.0 | 965 to 892 | 185 to 182 |

Three runs on new data on a quiet machine, with release builds in turns (`--history 28 --nights cold`):

| Seconds | ext4 | XFS | Btrfs |
|---|---|---|---|
| Floor 2 | 2.0, 1.9, 1.9 | 2.0, 2.0, 2.0 | 3.9, 3.9, 4.0 |
| Before | 3.7, 3.6, 3.7 | 3.5, 3.5, 3.6 | 8.9, 8.9, 8.9 |
| **After** | **3.0, 2.9, 3.0** | **2.8, 2.9, 2.8** | **8.4, 8.4, 8.0** |
| Over the floor; the goal | 1.50-1.58; 1.5 | 1.40-1.45; 1.5 | 2.0-2.2; 3.5 |

ext4 is at the goal's edge, and just beyond it in two runs. Of its second above the floor, the check takes about 0.2 s, the signatures 0.2, chunks that are longer than the floor's pieces 0.15, and the cache's small files
0.2, which don't grow with the data. The disk gives 180-195 MB, a sixth of the files' size: their eighth, and 3% for the signatures. Skipping the check for chunks that were read lately would save most of its bytes,
but a chunk could then go 55 versions unread.

**What the host pays** was measured with direct I/O and the service switched on and off, on a busy machine. The figures are medians of 5 and 15 rounds. No difference exceeds 4%, or the spread.

| Off; on | A scan, MB/s | A random write of 16 KiB, µs |
|---|---|---|
| The modelled disk, with a sync for each write | 197.8; 197.1 | 6,085; 5,928 |
| A loop device in memory | 2,671; 2,633 | 66; 63, and 15.3; 16.3 in the quietest rounds |

## Tests

Sixty seeded nights on each file system draw buffered, direct and mapped writes, holes, truncation, collapsed and inserted ranges, clones, deduplication,
defragmentation, compression, trims, crashes, gaps in the trace, restarts of the service and backups that never commit. Twelve seeds of each passed. Seven bugs were planted, and the tests caught each:
an off-by-one in marks, no check of the count, no offset for the partition, no comparison of places, no commit on Btrfs, and no refusal of `+C` or of `data=journal`.
`scripts/planted-bugs nights` plants three of them again. Root's write to the loop device's image, which no record can see, is a test of its own for the nightly 28th.

Two failures weren't Cairn's. Linux 7.3 can't replay an XFS log that holds `xfs_fsr`'s swap of extents, so the test empties the log after it. And a copy of the
mount in another process's namespace kept a file system alive that the test had shut down, so the test now waits for its end.
