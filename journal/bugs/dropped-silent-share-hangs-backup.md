# A silent share that was taken out of the paths hung every later backup

Scripts: `dropped-silent-share-hangs-backup`. Found by an independent test of backups from FUSE, by a model.

**How it showed.** A share died, and the operator removed it from the paths. The backup of the local folders then printed nothing and never ended.

**Cause.** To choose its series, a backup asks whether the paths of earlier snapshots are gone, and did so with no probe.

**Fix.** A path on a share is probed first, and a silent one isn't gone. That costs such a backup 15 s. So is a path with a symlink on its way, which may lead to one.

**Test.** `mounting::asking_for_the_device_of_a_silent_or_dead_mount_fails_in_time`, for the probe. `series::identity::a_silent_share_that_is_no_longer_named_holds_up_no_backup` shows the choice of the series.
