# A folder that was exchanged during a backup kept the other folder's files

**Found by** an independent test of guided backups, by a model.

**How it showed.** On XFS, two folders of one parent were swapped with `RENAME_EXCHANGE` while a guided backup ran. That snapshot and all later ones had the old folder's files under both names, and each backup exited 0. With the scan in place of the journal, the old folder's names stayed beside the new one's.

**Cause.** The first look decided from a `stat` that it needn't list the folder, and opened it much later. It then saved the stored names under the stamp of whichever folder it had opened, and counted on a later look to mend that. But XFS neither logs the two folders nor moves their ctimes, so nothing led back there.

**Fix.** The stored names are used only if the open descriptor has the inode that was seen. Any other folder is listed, and isn't guided. Taking it for gone would have been wrong where a new mount is the cause, since no changed inode then leads to its parent.

An exchange between two backups was sound already: the parent changes, and its listing shows each name's inode.

**Cost.** One `fstat` for each folder that is entered and not listed.

**Tests.** `a_folder_that_is_exchanged_before_it_is_opened_gets_none_of_the_others_names`, in `crates/host/backup/src/tests/misleading.rs`. `folders_that_are_exchanged_between_two_backups_take_their_changes_along` passes without the fix too.
