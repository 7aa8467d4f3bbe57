# A dump that hung after closing its output held up all later ones

**Found by** an independent test of jobs and recipes, by a model.

**How it showed.** The job waited without end, although it had a `dump_timeout`.

**Cause.** The limit covered each read, but not the wait for the command's exit.

**Fix.** It covers that wait too.

**Test.** `jobs::commands::a_dump_that_hangs_after_closing_its_output_times_out_too`.
