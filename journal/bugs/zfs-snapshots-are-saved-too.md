# Each snapshot of a ZFS dataset was saved as another copy

Found by an independent test, by a model.

**How it showed.** With `snapdir=visible` and four snapshots, one file was saved five times, even with `-x`. After a rotation the next backup reported a loss.

**Cause.** ZFS mounts a snapshot when its folder is opened, which is after the walk has judged that folder.

**Fix.** The folder `.zfs` is known by its name and its fixed inode number, and is left out unless a path in it is named. The going of a snapshot's mount is no loss.

**Test.** `zfs::a_datasets_visible_snapshots_are_left_out_unless_named` in the guest's tests, and `virtiofs_is_fuse_and_a_snapshot_that_zfs_has_mounted_may_go` for the mount.
