# An undo took a narrowed mode for later work

**Found by** an independent test of the new code before its release, by a model.

**How it showed.** A restore gave a file of the web server's 644 for 664, and the undo left it.

**Cause.** The intent has the snapshot's mode.

**Fix.** Where the group differs, the narrowed mode counts as the restore's too.

**Test.** `an_undo_knows_the_modes_that_tasks_leave`.
