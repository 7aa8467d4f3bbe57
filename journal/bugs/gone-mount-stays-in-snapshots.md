# The files of a mount that was gone stayed in all later snapshots

**Found by** an independent test of backups that follow changes, by a model. No release had it.

**How it showed.** An overlay lay over its own lower folder during one backup, or a folder of an older Btrfs snapshot was bound over the live one. After the unmount, the snapshots
kept that mount's bytes in place of the disk's.

**Cause.** The folder was no longer the top of a mount, so it was guided like the folder above. Its stored listing was another volume's, but had the same inode numbers, and those hadn't changed.

**Fix.** The index notes every top of a tree, and not only the followed ones. A folder that was a top, and is none now, is walked whole once. The index then reads all below it too, since it knew
nothing of the entries without stamps there.

**Test.** `nothing_is_kept_of_a_mount_that_is_gone_though_it_showed_the_same_inode_numbers`, in `crates/host/backup/src/tests/following.rs`.
