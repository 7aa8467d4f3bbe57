# A failure was noted under a new series

Found by an independent test of restores, retention and jobs, by a model. Two scripts show it. In `end-after-takes-failing-job`, `backup
--job sites /home/*` failed each night once its disk was gone, and `--end-after` expired all its snapshots. In
`failed-hook-flags-host-for-good`, one failed `before` flagged the host for good.

**Cause.** The series was found by tonight's paths, which were a bare `/home/*`, or none as the list wasn't read.

**Fix.** A wildcard that the shell passed on stands for what it would match. A snapshot records the names of its lists, and a failure goes
by those. Whatever the host gets wrong, no series ends while it has a writer, or while its host has a job that fails and has no snapshot.

**Cost.** A job that has never worked keeps its host's stopped series until it is dismissed.

**Test.** `a_run_that_finds_no_paths_fails_in_its_own_series` in `cairn/tests/cluster/series/identity.rs`, and
`a_series_has_not_stopped_while_it_runs_or_a_job_that_may_be_it_fails` in `ledger/src/state/tests/jobs.rs`.

Noting every failure under the name's newest series was the first idea. Under one name that a loop shares, another item's success would hide
it.
