# After a full disk, a second restore of missing files left a folder without its ACL

**Found by** an independent test of customers' restores under a quota, by a model.

**How it showed.** There was room for a new folder, but not for its xattrs. The restore failed on a file, and the next was `done`.

**Cause.** That failure was to be named when the folder was closed, which never came. `never` and `if-newer` leave an existing folder as it is.

**Fix.** In those modes, a new folder that can't get its attributes on a full disk is removed again, and the restore ends there. Under a quota the restore goes on, and names the folder.

**Test.** `serve::undoing::a_folder_that_had_no_room_for_its_acl_is_still_missing_for_the_next_restore`.
