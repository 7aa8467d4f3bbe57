# An undo took every restored symlink for later work

**Found by** an independent test of the new undo before its release, by a model.

**How it showed.** It left each, and ended `incomplete`.

**Cause.** A symlink had its target's length in the intent, and no size in the home.

**Fix.** Only plain files have a size in either.

**Test.** `an_undo_copes_with_symlinks_and_closed_folders_and_keeps_later_hardening`.
