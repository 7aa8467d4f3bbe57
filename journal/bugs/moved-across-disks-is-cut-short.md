# A file that `mv` took to another disk was saved only in part

Scripts: `moved-across-disks-is-cut-short`. Found by an independent test of backups, by a model.

**How it showed.** The backup read the copy while `mv` was writing it, and reached the original after `mv` had removed it. The snapshot had 256 KiB of
300 MiB, with exit 0.

**Cause.** The removal made the walk look again, but a later look never read a file twice.

**Fix.** A sweep asks for the mtime of each file that was written shortly before the pass or during it. `mv`, `gzip` and `cp -p` set it back when the copy is
whole, and such a file is read again. A log's mtime only rises, so logs cost one `stat`. A plain `cp` and `rm` leave no such sign, and count as a file that grew
and another that was removed.

**Test.** `a_file_that_is_copied_to_another_disk_and_then_removed_is_saved_whole`.

**A date that isn't in the past.** A later test, by a model, found that an original dated in the future was still cut short, since its copy's mtime rises like a log's. The sign is now that the mtime was *set*:
a write makes it equal to the ctime. On a share, whose ctimes may be anything, it must have passed the ctime, have leapt over a day ahead, or be ahead of our clock in the first sweep.
A local log that also had its mode or an attribute changed is read once more in each sweep. The test is `a_copy_that_gets_a_later_date_once_it_is_whole_is_saved_whole`.

**Open.** On a share without ctimes, a copy that gets a date within the backup's own time has just the status of a log that was written then, so no look at it can tell. The script shows that.
Reading every file that has grown on a share again would close it, and wasn't built: each would be a setback for the looks, and busy shares already exit 3 too easily.
