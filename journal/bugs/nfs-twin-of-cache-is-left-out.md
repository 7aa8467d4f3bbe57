# Whatever had the cache's inode number on a share was left out

Found by an independent test of backups of NFS shares, by a model.

**How it showed.** With the cache in one home, a file or folder was missing from each other home, with exit 0.

**Cause.** Each Btrfs subvolume has its own inode numbers, and a share shows them all on one device. The cache was known by device and
number.

**Fix.** On a share it must also be a folder with the cache's name.

**Test.** `subvolumes::a_folder_with_the_number_of_the_cache_is_saved`.
