# A hard link that was renamed was dropped from its folder

Scripts: `renamed-link-vanishes`. Found by an independent test of the backup on the host, by a model.

**How it showed.** A mail was linked into two mailboxes, and one user read it during the backup. Only the other's
mailbox had it in the snapshot.

**Cause.** Any saved name of the inode counted as the renamed one's old name, so the new name was dropped as a
duplicate.

**Fix.** A file with several names has no home, so none of its names is dropped for another. A renamed one may be saved
under both.

**Test.** The `no_change_at_any_step_loses_a_file_*` tests in `host/backup/src/tests/displacing.rs` make 21 kinds of
change at each of 11 steps, on ext4, XFS, Btrfs and a share.
