# An erasure doubted purged snapshots

Found by an independent test of the promises under load, by a model.

**How it showed.** It exited 3 for snapshots that a collection had taken while it read them.

**Cause.** Doubts were never dropped.

**Fix.** Each pass drops those of snapshots that are gone.

**Test.** `an_erasure_does_not_doubt_a_snapshot_that_was_purged_while_it_ran`.
