# Deleting left a read-only folder writable

**Found by** an independent test of restores, by a model.

**How it showed.** Under `--overwrite never`, a folder of mode 555 ended at 755.

**Cause.** It was unlocked to delete a file, and only folders that take the snapshot's attributes were locked again.

**Fix.** It gets its mode back after each removal.

**Test.** `reading::accounts::a_folder_that_was_unlocked_to_delete_in_it_is_locked_again`.
