# An undo couldn't fill a read-only folder with an ACL

**Found by** an independent test of the new code before its release, by a model.

**How it showed.** It made the folder again, without its files.

**Cause.** Setting the ACL took back the owner's right to write.

**Fix.** That right is given again after the ACL.

**Test.** `an_undo_knows_the_modes_that_tasks_leave`.
