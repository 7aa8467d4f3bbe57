# A job with a long `before` waited in the queue with its service stopped

Found by an independent test, by a model.

**How it showed.** Under `--max-backups 1`, another backup took the place while `before` ran.

**Cause.** The place lapsed after 45 seconds, so that a `before` which runs a backup [wouldn't wait for it for ever](waiting-job-stops-service.md).

**Fix.** The place is kept for an hour. A backup that `before` runs asks for it through a socket that `CAIRN_PLACE` names. The hour remains for a `before` that hangs, or whose backup can't ask, as over `ssh`.

**Test.** `a_place_that_is_kept_and_not_used_goes_to_the_next` in the simulation, and `a_backup_that_before_runs_gets_the_jobs_own_place`.
