# A recovery exited 0 after a rollback had lost confirmed backups

**How it showed.** In one run of a test, the recovery of a ledger that had gone back set no hold. Tracing that showed a second fault: with every disk rolled back, the recovery exited 0 each time, though a confirmed snapshot was gone. Three tests expected just that.

**Cause.** The recovery inferred a rollback from the nodes' milestones. But the halt and each election raise the halted ledger's position, and the nodes write new milestones, so after a restart no evidence was left. A halted ledger even counted as proof that no commit was missing.
And whether snapshots may be missing went by each disk's own note that it has kept its shards, which goes back with the disk.

**Fix.** A node halts a ledger only on proof of a rollback, and from level 7 the audit record keeps that halt. Its recovery holds everything and exits 3. Below level 7, any halt that the recovery finds counts.
Where too few nodes run to halt the ledger, a voter whose log ends before its milestone counts as having lost its shards.

Keeping the old milestone while the ledger is halted was rejected, since the position still catches up with it. The price of the rule is an exit 3 when only the ledger went back and every snapshot is found.

**Tests.** `a_recovery_knows_that_the_ledger_went_back_after_the_milestone_has_been_overwritten`, `nodes_that_went_back_vouch_for_no_snapshot_even_if_they_are_too_few_to_halt_the_ledger`, and for level 6 `a_ledger_of_any_release_that_halts_before_its_migration_is_recovered_at_level_6`.
