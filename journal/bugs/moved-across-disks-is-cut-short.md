# A file that `mv` took to another disk was saved only in part

Scripts: `moved-across-disks-is-cut-short`. Found by an independent test of backups, by a model.

**How it showed.** The backup read the copy while `mv` was writing it, and reached the original after `mv` had removed it. The snapshot had 256 KiB of
300 MiB, with exit 0.

**Cause.** The removal made the walk look again, but a later look never read a file twice.

**Fix.** A sweep asks for the mtime of each file that was written shortly before the pass or during it. `mv`, `gzip` and `cp -p` set it back when the copy is
whole, and such a file is read again. A log's mtime only rises, so logs cost one `stat`. A plain `cp` and `rm` leave no such sign, and count as a file that grew
and another that was removed.

**Test.** `a_file_that_is_copied_to_another_disk_and_then_removed_is_saved_whole`.
