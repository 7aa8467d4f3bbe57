# A path that was emptied under 0.1.0 lost its last copy after the upgrade

Found by an independent test of upgrades, by a model. The next backup was compared with the empty snapshot, and counted as complete.

**Cause.** Expiry took an empty snapshot of level 1 for one with a loss. The choice of a parent didn't.

**Fix.** Both the host and the ledger's answer about a series now do.

**Test.** `a_path_that_was_emptied_at_level_1_is_still_missed` in `host/series/src/tests/losing.rs`, and
`a_backup_learns_of_the_last_snapshot_of_level_1_that_had_anything` in `ledger/src/state/tests/jobs.rs`.

Mending the host alone passed the first test and failed the script: from the second night the host asks the ledger for only two snapshots.
