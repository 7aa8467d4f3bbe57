# A round of collection failed a dry run

Scripts: `dry-run-fails-beside-gc`. Found by an independent test of the core, by a model.

**How it showed.** `backup --dry-run` of a dump exited with 1, and blamed a virtual machine that had gone back in time.

**Cause.** No round waits for a dry run, but it still asked to pin the packs that it had found, and one was gone.

**Fix.** A dry run acknowledges no epoch.

**Test.** `collection::a_dry_run_outlasts_a_round_that_frees_what_it_has_found`.
