# An undo left the rest of a damaged file in the site

**Found by** an independent test of customers' restores, by a model.

**How it showed.** The restore saved `shop.db.damaged-XXXX`. The undo was `done`, and that file stayed.

**Cause.** It was the one name that a restore made without asking its guard, so no undo point listed it.

**Fix.** A restore with an undo point names the file, and makes no such name. A copy beside the files still has the rest.

**Test.** `serve::undoing::only_a_copy_gets_the_rest_of_a_damaged_file_since_no_undo_would_remove_that`.
