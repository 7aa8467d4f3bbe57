# `--allow-empty` let an empty dump pass for complete

Found by an independent test of jobs and recipes, by a model.

**How it showed.** A dump that printed nothing was saved with exit 0.

**Cause.** The option counted as `--allow-empty-dump` too.

**Fix.** It no longer does.

**Test.** `commands::a_dump_that_hangs_or_prints_nothing_fails_alone_even_where_losses_are_accepted`.
