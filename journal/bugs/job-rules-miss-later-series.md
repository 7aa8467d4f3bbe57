# A job lost its rules, or regained cleared ones

Found by an independent test of upgrades, the mirror and retention, by a model. Three scripts show it: `job-rules-miss-later-series`,
`cleared-rule-returns-after-fill` and `crowded-host-drops-job-rules`. In each, snapshots expired that the job's rules should have kept.

**Cause.** Rules are stored under the hash of a job's name, and only the record of its runs led there. That is unknown before its first run
at level 3 and after a fill, and is dropped once 4,096 other jobs have run.

**Fix.** From level 4, a series' rules move to its name when the ledger learns that, and are copied to the series before its runs are
dropped. The admin's `policy` also sets and clears them under the name itself. A mirror carries the names of the jobs that have rules.

**Test.** `rules_that_were_set_before_the_ledger_knew_a_jobs_name_cover_its_later_series`,
`a_job_that_makes_room_for_others_keeps_its_rules` and `rules_that_are_cleared_after_a_fill_stay_cleared` in
`ledger/src/state/tests/jobs.rs`.

Never dropping a job that has rules was the other option. A host could then grow the ledger without bound, by new series of that name.
