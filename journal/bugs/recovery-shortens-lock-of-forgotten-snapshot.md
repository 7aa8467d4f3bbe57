# A recovery shortened a forgotten snapshot's lock

Found by an independent test of recoveries, by a model.

**How it showed.** A snapshot was forgotten while an earlier, longer lock was being waited out. After a recovery without a ledger it could be purged under the shorter one.

**Cause.** Only the trash had its lock, and the nodes don't note the trash.

**Fix.** From level 6 such a lock is also entered where those of undeleted snapshots are, and every node notes that list. To note only the latest end of any lock would have been smaller, but would have locked every snapshot for as long.

**Test.** `a_snapshot_keeps_the_longer_lock_that_it_was_forgotten_under`.
