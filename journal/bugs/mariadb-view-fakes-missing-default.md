# A view made each restore of MariaDB name a default as missing

Found by an independent test, by a model.

**How it showed.** If a view read a column whose default draws on a sequence, the restore exited 3, although the default was there.

**Cause.** The restore counts such defaults in `information_schema.columns`, where a view's columns show them too.

**Fix.** The count leaves out views. The message also no longer quotes the column twice.

**Test.** `a_view_of_a_column_that_draws_on_a_sequence_is_no_lack`.
