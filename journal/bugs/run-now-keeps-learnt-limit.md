# `--now` didn't catch a spot check up after a stop

**Found by** an independent test, by a model.

**How it showed.** After one backup was ended by a signal, a job that was 21 days behind was still 20 behind after three runs with `--now`, which `status` advises.

**Cause.** The limit that a stop teaches also applied to `--now`. A stop by the job's own hours taught one too, which then capped longer hours.

**Fix.** `--now` ignores the limit until two such runs have been stopped. The end of the hours teaches no limit, and leaves the next backup the least share.

**Test.** `a_run_that_ignores_its_hours_ignores_a_learnt_limit_until_two_such_runs_were_stopped` and `the_end_of_its_hours_leaves_a_job_the_least_share_but_no_limit`.
