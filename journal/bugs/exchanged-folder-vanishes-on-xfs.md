# One exchange of two names on XFS lost a tree

Scripts: `exchanged-folder-vanishes-on-xfs`. Found by an independent test of the backup on the host, by a model.

**How it showed.** After `mv --exchange live staging` during a backup, both names restored as the same release. The exit
code was 0.

**Cause.** The walk believed that a rename moves the ctime. XFS leaves that of exchanged inodes alone.

**Fix.** A name whose inode isn't the listed one, in a folder that has changed, always calls for another look.

**Test.** The `no_change_at_any_step_loses_a_file_*` tests in `host/backup/src/tests/displacing.rs` make 21 kinds of
change at each of 11 steps, on ext4, XFS, Btrfs and a share.
