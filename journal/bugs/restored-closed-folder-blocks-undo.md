# A restored folder of mode 000 blocked the undo

**Found by** an independent test of the new undo before its release, by a model.

**How it showed.** The undo failed before it gave back any file.

**Cause.** It couldn't look into the folder, and one failed look ended it.

**Fix.** It unlocks its user's own folders while it looks and saves. A path that it still can't see is a problem of its own.

**Test.** `an_undo_copes_with_symlinks_and_closed_folders_and_keeps_later_hardening`.
