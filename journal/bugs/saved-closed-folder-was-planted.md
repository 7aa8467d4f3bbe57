# A saved closed folder passed for a killed restore's

**How it showed.** A backup overlapped a restore, or followed a killed one. A restore of that snapshot made the closed folder again and exited with 0. Backups then exited with 3, and the next restore moved deleted files from there into the live tree.

**Cause.** The name alone made a closed folder, and a restore made any name that the snapshot had.

**Fix.** A restore adds `.saved` to such a name, and says so. Leaving the folder out was rejected, as it may hold a file's only copy. Binding the name to the inode was rejected too, as ext4 gives a new folder the number of one just removed.

**Test.** `a_closed_folder_in_a_snapshot_comes_back_as_a_plain_folder`.
