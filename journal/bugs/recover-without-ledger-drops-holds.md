# recover-without-ledger-drops-holds

Found by an independent test of recovery, by a model. Also shown by `recover-revives-policy-of-last-recovery` and
`recover-deletes-absent-snapshot`.

**How it showed.** With no copy of the ledger, or a very old one, `recover` exited 0. Held and locked snapshots could then be
destroyed, and one whose record was only on absent nodes was swept away.

**Cause.** Not knowing a protection was taken for there being none.

**Fix.** If there is no copy, or a shard or a milestone proves that all copies lack commits, every snapshot found is put under the
hold `lost-ledger`. While that is set and more nodes are away than the code has parity, the recovery doesn't end. A new flag for
consent was ruled out: a hold is recorded, shown, and only the admin's to release.

**Cost.** The admin must release the hold before those snapshots expire or can be forgotten.

**Test.** `successors::with_no_copy_or_an_old_one_everything_is_held_until_the_admin_releases_it` and
`successors::a_snapshot_whose_record_is_only_on_absent_nodes_outlasts_a_recovery_with_no_ledger`.
