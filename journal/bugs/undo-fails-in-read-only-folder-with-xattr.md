# An undo failed in a read-only folder with an xattr

**Found by** an independent test of the new undo before its release, by a model.

**How it showed.** The files in it didn't come back.

**Cause.** Opening a folder set all its attributes, the xattrs before the mode.

**Fix.** Opening sets only the mode, and a folder is made writable before its xattrs change.

**Test.** `an_undo_copes_with_symlinks_and_closed_folders_and_keeps_later_hardening`.
