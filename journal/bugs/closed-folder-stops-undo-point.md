# The console couldn't restore a folder that its owner had closed

**Found by** an independent test of the console, by a model.

**How it showed.** After `chmod -R 644`, a restore failed with "Permission denied", and changed nothing.

**Cause.** The undo point is saved with the customer's rights, and those no longer let it enter the folder.

**Fix.** The worker opens the customer's own closed folders for as long as it saves the point.

**Test.** `a_folder_that_its_owner_has_closed_is_restored_with_an_undo_point`.
