# A periodic job whose hours another took was passed over in silence

Found by an independent test of retention and jobs, by a model. Two jobs fell due together, and the first ran past the second's hours. The run exited 0
each day, and `--end-after` expired all of the second job's snapshots.

**Cause.** One answer stood both for "another run has it" and for "its hours have ended". A job that fell due during the run wasn't looked at.

**Fix.** Such a job is reported with exit 4, and then goes first. [Whose turn it is](../turns.md) has the design.

**Cost.** For four weeks the jobs don't run in the file's order.

**Test.** `cluster/jobs/turns.rs`, and `a_job_has_missed_its_hours_only_if_they_ended_during_the_run_and_had_no_run_of_it`.
