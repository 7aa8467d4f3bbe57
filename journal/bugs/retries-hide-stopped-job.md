# A night of retries hid that a job had stopped

Found by an independent test of jobs, by a model. After six failed tries and a success, the job was never called old.

**Cause.** That takes three successes among the last eight runs.

**Fix.** From level 4 a failure makes room before one of the last three successes does.

**Test.** `a_night_of_retries_hides_no_rhythm` in `ledger/src/state/tests/jobs.rs`.
