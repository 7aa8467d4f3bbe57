# `--read-from` a Btrfs snapshot saved nested subvolumes empty

Scripts: `read-from-saves-subvolumes-empty`. Found by an independent test of backups, by a model.

**How it showed.** `cairn backup /home --read-from /home=/snap` exited 0 with an empty folder for each subvolume.

**Cause.** [The check for such stubs](subvolume-saved-empty.md) ran only for snapshots that Cairn had made.

**Fix.** It always runs. It now asks for the file system of the folder itself, not of the one above, since the root of ext4 has the same inode number as a stub.

**Test.** `jobs::subvolumes::a_subvolume_that_the_users_own_snapshot_lacks_is_named`.
