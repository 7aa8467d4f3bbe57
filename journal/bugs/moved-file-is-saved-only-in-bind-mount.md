# A file that moved was saved only in a second view of its folder

Scripts: `moved-file-is-saved-only-in-bind-mount`. Found by an independent test of the backup on the host, by a model.

**How it showed.** A home was bound into a jail, and a mail moved in it during the backup. Only the jail had it in the
snapshot.

**Cause.** What the looks remember was keyed by device and inode, which both views share.

**Fix.** It is keyed by a hash of the path, and a file's identity includes the view.

**Test.** `a_file_that_moves_is_saved_in_its_folder_and_in_a_view_of_it` in `host/backup/src/tests/displacing.rs`.
