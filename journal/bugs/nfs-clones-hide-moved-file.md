# A file that was renamed in two clones on a share was saved in only one

Found by an independent test of backups of NFS shares, by a model.

**How it showed.** The other's folder restored empty, after exit 0.

**Cause.** Each Btrfs subvolume has its own inode numbers, and a share shows them all on one device. So the two passed for one file.

**Fix.** A server's folder with the number 256, which every subvolume's top has, begins a view of its own.

**Test.** `subvolumes::a_file_that_is_renamed_in_two_clones_is_saved_in_both`.
