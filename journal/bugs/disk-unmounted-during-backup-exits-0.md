# A disk that went during a backup never gave exit 3

Scripts: `disk-unmounted-during-backup-exits-0`, `disk-unmounted-in-first-backup-exits-0`, `mount-during-backup-hides-folder-unnamed`. Found by two independent tests of backups, by a model. That night and all later ones exited 0.

**Cause.** The table of mounts was read once, before the wait for a turn, and a loss that was passed on never gained its mount.

**Fix.** The table is read again after the walk. A mount that has gone by then is a loss, and each night works out anew which losses lie on
a missing mount.

That left two neighbours. A loss needs an earlier snapshot with the files, so a disk that went during its first backup was still missing with exit 0. It is now a flaw, unless the
walk had entered it and saved files there, or wasn't to enter it. And the table was read after the totals were counted, so a mount that came meanwhile hid a folder
with no loss, and expiry took its last snapshot. The table is now read first, and a new mount is judged as a part of its own.

**Cost.** A disk that was unmounted after the walk had saved it gives exit 3 a night early.

**Test.** `a_disk_that_goes_after_the_backup_has_begun_is_missed` and the two after it, in `cairn/tests/cluster/series/mounts.rs`.
