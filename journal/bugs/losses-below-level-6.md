# Fixed bugs came back in a cluster that was held at an old level

**How it showed.** Tests that held a cluster at level 4 or 5 failed as expected. An old majority that had missed a recovery confirmed a change. A recovery adopted a killed erasure, offered a rejected pack,
shortened a lock and took back a drained node. `host add` of 0.4.0 gave a revoked host its leaked key, and one person's reads pushed another's out of the audit record.

**Cause.** Each fix changed what a command does or stores, and so applied only from its level. A hold, or one old host, kept a cluster below that for any length of time.

**Fix.** [No store is served below level 6](../the-floor.md). The recovery of a store that never ran there exits 3.

**Tests.** `in_a_store_from_level_4_a_majority_that_missed_a_recovery_confirms_nothing` and `in_a_store_from_level_5_a_removed_node_stays_removed` in the simulation were expected failures before.
`a_store_that_lost_its_ledger_before_it_ran_at_level_6_is_recovered_with_exit_3` runs on each release's fixture.
