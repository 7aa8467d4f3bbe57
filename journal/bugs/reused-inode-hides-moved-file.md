# A reused inode number hid a moved file

Found by an independent test of a host's backups, by a model.

**How it showed.** A dump moved to another disk before its turn, and the next one got its name and, on ext4, its number. The backup exited 0
without it.

**Cause.** Only the number was compared with the listing's.

**Fix.** A file that was born since its folder was listed, or since it was seen, disturbs the look too. That costs one more call for each
file that has changed during the backup.

**Test.** `displacing::a_file_that_leaves_its_inode_number_to_its_successor_is_followed`.
