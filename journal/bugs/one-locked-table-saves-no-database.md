# One locked table cost every database its backup

Found by an independent test of jobs and recipes, by a model.

**How it showed.** One dump waited for a customer's lock until the unit ended the run, and nothing was saved.

**Cause.** Nothing limited one dump's silence.

**Fix.** One of several dumps fails after an hour without output, or after the job's `dump_timeout`.

**Test.** `commands::a_dump_that_hangs_or_prints_nothing_fails_alone_even_where_losses_are_accepted`.
