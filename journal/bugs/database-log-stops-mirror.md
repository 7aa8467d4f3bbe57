# A database's log stopped every push to a mirror

Found by a new test.

**Cause.** The ledger drops a log's minutes without tombstones, so a push took them for snapshots that the cluster never had.

**Fix.** That check passes over logs. Their bases still count.

**Test.** `a_logs_dropped_snapshots_trouble_no_mirror_and_no_recovery`.
