# An undo that is run again gives two files for one file's two names

**Found by** an independent test of restores, by a model.

**How it showed.** An undo was killed after it had put back one name. The next was `done`, and the two names were two files.

**Cause.** The second undo seeks the saved inode, which the first has replaced by a new one.

**Fix.** An undo also links to a name that it finds put back already.

**Test.** `serve::undoing::an_undo_links_to_a_name_that_an_earlier_one_has_put_back`.
