# A new mount below `/proc/PID/root` was never saved

**Found by** an independent test of guided backups, by a model.

**How it showed.** A container's files were saved through `/proc/PID/root`, and a disk was later mounted inside the container. The following snapshots had only the empty folder beneath it, and the backups exited 0.

**Cause.** A mount changes no inode, so a guided backup learns of one only from its own table of mounts. That lacks the mounts of another namespace.

**Fix.** A named path or a mount is guided only if its real path leads, by that table, into the very mount and folder that are open. That also rules out a path which leaves a chroot, and a host without `/proc`. The report of the volume gives the reason. Reading the container's own table would have been faster, but no call says whose table covers an open folder.

**Cost.** Such paths are walked. Each other top of a followed volume takes a few more system calls.

**Test.** `a_new_mount_in_another_namespace_is_saved`, in `crates/host/backup/src/tests/misleading.rs`.
