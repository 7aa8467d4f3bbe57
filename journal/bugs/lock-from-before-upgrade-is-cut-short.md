# A recovery cut short a lock that had begun before the upgrade

**Found by** an independent test of the upgrade, by a model.

**How it showed.** Under 0.5.0 the lock was shortened, and a snapshot was forgotten while the old period still counted. At level 6 the ledger was lost. After the recovery the snapshot was purged
31 s into its lock of 60 s.

**Cause.** Level 6 notes a longer lock when a snapshot enters the trash, and a rejection when it is made. It never noted those that were there already.

**Fix.** The rise to level 6 notes both.

**Test.** `locks_and_rejections_from_before_level_6_are_noted_once_it_is_reached`.
