# A folder that became a Btrfs subvolume was never backed up again

**Found by** an independent test of backups that follow changes, by a model. No release had it.

**How it showed.** A folder or a file was replaced by a subvolume whose id equalled its inode number. All later snapshots had the old content, and the backups exited 0.
Both numbers start near 256, so they often meet on a new volume.

**Cause.** A listing gives a subvolume's id where it gives other names' inodes. The walk took the equal number as proof that the name led to the same inode, and the search doesn't name removed inodes.

**Fix.** On Btrfs, a name that is listed as a folder keeps its entry only if a call shows the same device and inode. That costs one call for each subfolder of a changed folder.

**Test.** `a_subvolume_is_not_taken_for_the_removed_inode_whose_number_is_its_id`, in `crates/host/backup/src/tests/following.rs`.
