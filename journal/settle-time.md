# How long a file must rest before it gets a stamp

A write sets the ctime when it begins. If the backup reads the old bytes and stamps the file, and the write lands afterwards, every later backup skips the file.
Buffered writes can be waited for ([trusting timestamps](trusting-timestamps.md)). A direct write and a page fault hold no lock that a reader can take.

Version 0.4.0 searched `/proc` and `/sys/block` for files that were open for direct writes. An independent reading of the kernel, by a model, showed that the search can't be
completed. It missed page faults, writers beneath an overlay, io_uring's registered files and AIO after `close`. And looking up a loop device's image could hang for ever.

| Option | Verdict |
|---|---|
| Mend the search | No: the kernel lists nowhere the writes that are under way |
| Take a read lease and give it back | Exact, except through an overlay. But it fails other programs' non-blocking `open`: 14 times in 6,200 probes |
| Trust a file that is all in the page cache | No: a page fault leaves its page cached, and any reader brings back those of a waiting direct write |
| Keep the stamp, and record in the snapshot from when stamps don't count | It would keep the inode, by which renamed files are found, and spare a listing its second upload. It needs a new field, and so a second way below level 5. Not built |
| Stamp no file that changed recently | Built |

## The period

The time from a write's ctime to its end, on ext4 on a loop device, with the writers in one control group. The others wrote 16 MiB at a time, directly. One run of each, on a busy machine:

| Disk | Direct writes of 4 KiB | The longest, s | Mapped stores | The longest, s |
|---|---|---|---|---|
| Idle | 494 | 0.005 | 466 | 0.005 |
| Two other writers | 340 | 0.034 | 139 | 0.005 |
| 20 MiB/s, four others | 12 | 3.2 | 7 | 0.005 |
| 2 MiB/s, four others | 4 | 32 | 3 | 0.003 |
| 2 MiB/s, eight others | 4 | 64 | 3 | 0.004 |

The wait is what is queued ahead, divided by the rate. So 30 s, which 0.4.0 took for the longest write, is too short on a throttled disk. A disk that doesn't answer takes
longer: Linux gives a SCSI command 30 s, and five more tries. That wasn't measured.

If changes fall evenly between backups, the share of changed files that is read a second time is the period divided by the interval:

| Period | Hourly | Nightly | Covers |
|---|---|---|---|
| 30 s | 0.8% | 0.03% | Not the last two rows |
| **5 minutes** | 8% | 0.3% | All rows, and the retries |
| 1 hour | 100% | 4% | Nearly any stall |

A file that changes in every interval costs nothing more, since it is read anyway. A dump that is written just before each backup is such a file. No period is exact, so the manual states the limit, and
`CAIRN_SETTLE_SECONDS` raises it. It is part of a stamp's scope, so a stamp from a shorter period never counts. The project's tests set it to zero.

## Torn files

If a recent file had to prove by a second reading that it held still, every database in use would be read twice. It needn't. An unmoved ctime shows that no write *began* during
the reading, so what was saved is what a power cut at the opening could have left. A second reading can't show more: it also agrees with the first while a write is stalled halfway.

It does catch a long direct write that is landing, so it is kept where that is likely and cheap: for what was read within the settle time of the ctime, of a file that isn't all cached, on a disk that counted a write
meanwhile, and that differs from the last snapshot. So at most five minutes of a file's reading are repeated. At first that was 30 s, which left a write that landed later, in mid-read, unnamed.

Tried through an overlay, with the writer throttled and the backup reading the upper layer: a write of 16 MiB at 2 MiB/s was named as torn, one of 4 KiB that waited 5 s wasn't, and the next backup saved both.

## The price

- Stamps of 0.4.0 may be wrong, so each host reads everything once after the upgrade.
- A listing with a recent file is stored again when that gets its stamp.
- A recent file that is then renamed has no inode in the last snapshot, so its chunks are looked up in the index.
- A stopped backup doesn't resume inside a recent file.
- On ZFS and on trusted shares the period stays an hour, since their dirty pages can't be waited for. There an hourly backup reads each changed file twice.
