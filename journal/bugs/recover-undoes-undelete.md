# A merge of ledgers dropped undeletes, jobs and quotas

Scripts: `recover-undoes-undelete`, `anew-undoes-old-majoritys-undelete`, `anew-drops-old-majoritys-job-rules`,
`recover-restores-shortened-lock`. Found by an independent test of upgrades and recovery, by a model.

**How it showed.** After `recover` exited 0, snapshots that had been undeleted were in the trash again, and `gc`
destroyed them. A job that had first run on an old majority expired by the fleet's rules. A lock that was being
shortened became the long one for good, and a quota was gone.

**Cause.** A voter saves that an entry has committed only with the next, so the last commit lies in the end of its log.
That was merged without its snapshots. No merge took a snapshot out of the trash, or took jobs' names or quotas. It
compared one side's lock in force with the other's wanted period.

**Fix.** Every log's end comes with what it changes in the lists. A snapshot leaves the trash if the other side lists it
at a position after it was forgotten. Jobs, missing quotas and enrolments are merged, and the two periods of a lock
apart.

**Test.** `successors::an_undelete_and_a_quota_at_the_very_end_of_the_log_are_kept_and_a_shortened_lock_stays_so`,
`fourth::a_merge_keeps_what_the_other_side_undeleted_but_not_what_this_side_forgot` and
`fourth::a_merge_keeps_the_longer_rules_of_a_job_under_its_name_or_its_series`.

**Second fix.** A snapshot that one side had already discarded stayed gone, though the other had undeleted it
(`merge-drops-undeleted-snapshot`). Now no snapshot that either side lists vanishes. It is listed if the other side holds it, or has
undeleted it by a command that this side's audit record lacks. Otherwise it goes through the trash once more, so that a snapshot which the admin
forgot on purpose doesn't become `latest` again. The same goes for a purge of which only another ledger's note is left.
Test: `fourth::a_merge_loses_no_snapshot_that_one_side_has_purged_and_the_other_lists`.

**Left.** If both sides have a quota, the base's counts. The other side's audit record is dropped. A snapshot that only the other side
purged is listed, as damaged.
