# recover-gives-up-held-trash

Found by an independent test of the operator's tools, by a model.

**How it showed.** `recover` exited 0 while a held snapshot in the trash lacked data, and the nodes deleted the rest of it.

**Cause.** The check walks only listed snapshots, and the leader asked about the trash only under a lock.

**Fix.** The leader always asks, and counts holds and the grace period too. Forgetting a snapshot during the recovery gives it up.

**Cost.** A recovery can end up to a grace period later.

**Test.** `fourth::a_recovery_does_not_end_over_a_damaged_snapshot_in_the_trash_until_it_is_given_up`.
