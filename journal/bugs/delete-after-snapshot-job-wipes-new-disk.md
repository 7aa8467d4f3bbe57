# A job with snapshots recorded each of its folders as a mount

Scripts: `delete-after-snapshot-job-wipes-new-disk`. Found by an independent test of restores, jobs and losses, by a
model.

**How it showed.** A disk was mounted on a plain folder that a job with `snapshot = true` had named. `restore --delete`
emptied it, and exited 0.

**Cause.** A stand-in lies on another device than the folder above it, and the walk took that for a mount.

**Fix.** For a stand-in, and for a symlink that is followed, the walk asks whether the live path leads to a mount point
or another device.

**Test.** `a_folder_that_was_read_from_elsewhere_is_no_known_mount`.
