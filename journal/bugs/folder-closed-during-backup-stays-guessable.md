# A folder that was closed during a backup kept its shared chunks

**Found by** an independent test of guided backups, by a model.

**How it showed.** A home got mode 0700 after a busy backup had passed it. The later snapshots kept its files as shared chunks, so another host could still test guesses at a password in them.

**Cause.** A later look saved the folder's new mode above the files that the first look had saved as public. The next backup compared the mode with that entry, saw no change, and was guided past the files.

**Fix.** A later look that finds a folder's own mode or ACL closed puts its inode among those that the snapshot leaves to the next backup to check. That backup takes the folder for one that was open, and visits all below it. The list has room for 2,000. Beyond that the next backup walks, which stores each small file anew, while the short chunks of a large one wait for its regular search.

Keeping the old mode would have restored files that were written after the closing into an open folder. A note in the cache would have been lost with the cache, or by a rename.

**Cost.** The folder is walked once, as when it is closed between two backups.

**Tests.** `files_below_a_folder_that_is_closed_during_a_backup_become_private_with_the_next` and `the_next_backup_walks_if_more_folders_were_closed_than_a_snapshot_can_name`, in `crates/host/backup/src/tests/misleading.rs`.
