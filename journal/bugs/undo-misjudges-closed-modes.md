# An undo failed on an unreadable file, and took back a later `chmod u+w`

**Found by** an independent test of `cairn serve`, by a model.

**How it showed.** After a restore had made a file of mode 0, its undo needed `without_undo`. And a folder that the customer had made writable since was closed again.

**Cause.** The undo point is read with the customer's rights. And a writable folder was always taken for one that a killed task had left open.

**Fix.** A customer's own unreadable file is made readable just while it is opened. The server tells the undo whether any task has stopped partway since, and only then is such a folder closed again.

**Tests.** `a_file_that_its_owner_cannot_read_gets_into_the_undo_point` and `an_undo_leaves_a_folder_writable_that_was_made_so_later`.
