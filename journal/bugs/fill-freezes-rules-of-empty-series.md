# After a fill, one series of a job kept the job's old rules

Found by an independent test of the mirror, by a model.

**How it showed.** Rules that were lengthened by the job's name didn't reach a series that had had no snapshot at the last push.

**Cause.** The mirror got a copy of the rules under each series, but the name only of those with a listed snapshot.

**Fix.** A series without a listed snapshot gets no copy, unless the mirror has a forgotten snapshot of it from before 0.6.0, whose record lacks the name.

**Test.** `after_a_fill_a_jobs_rules_reach_its_series_that_had_no_snapshot`.
