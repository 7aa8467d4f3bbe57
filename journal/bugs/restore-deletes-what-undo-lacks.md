# A restore deleted mail that its undo point lacked

**Found by** an independent test of `cairn serve`, by a model.

**How it showed.** Mail arrived during a `replace`. The restore and its undo both ended as `done`, and 4 of 35 messages were gone.

**Cause.** The undo point holds what a dry run names, and the real run then judged the folder anew.

**Fix.** The restore asks a guard just before it replaces or deletes anything. A file may go only if its inode, size and modification time are those from before it was saved. The change time would not do, as replacing one name of a file moves it for the others.

A write between that look and the rename was still lost. Now a restore or an undo first takes the file from its name, by a swap or a rename, judges the file that it really took, and puts it back if it has changed
(`a_write_that_lands_after_the_guard_has_answered_is_kept`). A later write through a descriptor that was open goes to the old file, as after any rename. Sparing open files would let a program that was planted in a site keep itself from being removed.

**Test.** `what_is_written_after_the_undo_point_stays`.
