# A write beneath the mount stayed unsaved once the file rested

Scripts: `write-beneath-mount-stays-stale`. Found by an independent test of the known bugs of hosts, by a model.

**How it showed.** With `watch-writes`, a write to the disk's image changed a large file, which also had its last
ordinary write. Thirty backups exited 0 with the old bytes.

**Cause.** The service can't see such a write. The nightly 28th would find it, but a file that rests has a stamp, and
isn't opened.

**Fix.** A version with ranges that only the service vouches for is noted in the snapshot, and opened again. The first backup that finds the file at
rest checks all of it, and names a miss. The lists of 0.3.0 are passed over.

**Test.** `a_file_that_comes_to_rest_is_checked_whole_once` in `host/backup/src/tests/unchanged.rs`.

**Cost.** One whole reading each time that a large file comes to rest. **Still so.** With the service, which is off by
default, a file that changes every night can hide such a write from up to 27 backups. A write beneath a file that has no
ordinary write is found by a [spot check](../spot-checks.md), within 28 days
(`a_raw_write_to_a_file_at_rest_is_saved_and_named_within_28_days`). Btrfs is left as it was, since its checksums refuse such bytes.

Open, for a file that changes every night, and no fix is possible while ranges go unread. Take two nights that differ only in a write to the image from
outside. It passes through no part of this kernel, so the trace, the disk's counters, the extents and the timestamps are the same on both. Ext4 and XFS keep no
checksums of data. Only the bytes differ, so a backup that tells the nights apart must read every range, which is what it does without the service.
Reading a larger share would only shorten the wait. The script in `dev/open-bugs` shows the first stale night.

The same holds without the service for a file that is otherwise at rest, and for a write through a file that was opened by XFS handle: nothing but the bytes differs, so only reading every file
every time would find it at once. That is `--force`. The service stays off by default, and the manual states the limit under "Which files are read".
