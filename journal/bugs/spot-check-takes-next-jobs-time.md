# One job's spot check took the next job's time, or left it unused

**Found by** an independent test, by a model.

**How it showed.** After 20 missed nights, the second of two jobs lost 5 or 6 of its next 8 snapshots to the first one's check. And a job that used a third of its hours was 18 days behind after 20 nights, because a tiny job followed it.

**Cause.** Any job but the last got half of the hours, whatever the later ones needed.

**Fix.** [The later jobs and guests keep what they have lately taken](../spot-checks.md#several-jobs-in-one-run), and the check may use the rest.

**Test.** Those in `crates/host/jobs/src/shares.rs` and `crates/cairn/tests/cluster/jobs/shares.rs`, and `a_job_whose_own_work_takes_most_of_its_hours_keeps_up`.
