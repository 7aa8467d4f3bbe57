# A disk that went during a backup never gave exit 3

Found by an independent test of backups, by a model. That night and all later ones exited 0.

**Cause.** The table of mounts was read once, before the wait for a turn, and a loss that was passed on never gained its mount.

**Fix.** The table is read again after the walk. A mount that has gone by then is a loss, and each night works out anew which losses lie on
a missing mount.

**Cost.** A disk that was unmounted after the walk had saved it gives exit 3 a night early.

**Test.** `a_disk_that_goes_after_the_backup_has_begun_is_missed` in `cairn/tests/cluster/series/mounts.rs`.
