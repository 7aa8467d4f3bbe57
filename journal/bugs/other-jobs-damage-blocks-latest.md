# Another job's damage blocked `latest`

**How it showed.** An independent test, by a model, damaged the listings of one job's snapshot. `restore latest --path`
failed for a path of another job, and named no snapshot.

**Cause.** The search gave up at the first candidate that it couldn't read.

**Fix.** It passes over such a candidate if its named paths can't hold what was asked for. Otherwise it takes it to have
the path, and leaves the error to its reader.

**Test.** `latest_passes_over_another_jobs_damaged_snapshot`, in `crates/cairn/tests/cluster/reading/hindered.rs`.
