# An undo without room put things back without their ACLs

Also: `undo-after-full-disk-keeps-bare-file`. **Found by** an independent test of customers' restores under a quota, by a model.

**How it showed.** There was room for a folder or a file, but not for its xattrs. The next undo was `done` with the folder still bare, or took the file for the customer's later work.

**Cause.** Each got its real name before it had its rights.

**Fix.** A folder is made as a draft too, and no draft gets its name if there was no room for its attributes.

**Test.** `serve::undoing::an_undo_without_room_for_an_acl_puts_nothing_back_without_it`.
