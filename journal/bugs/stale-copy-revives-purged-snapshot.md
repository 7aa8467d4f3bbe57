# A recovery from an older copy of the ledger lists a purged snapshot again

Scripts: `stale-copy-revives-purged-snapshot`. Found by an independent test of the fix of
`recover-revives-purged-snapshot`, by a model.

**How it showed.** One node was off during the purge, and the others then lost their ledgers. `recover` listed the
snapshot, on hold, and it restored.

**Cause.** The nodes' notes of the purge are read, but `Ledger::succeeding` lists all that the older copy has, and then
drops the tombstones of whatever is listed.

**Fix.** A note that is later than the copy takes its snapshots out of the copy's list and trash. A successor's note doesn't
count against a hold, which it may not have known. A note no longer names a snapshot that its ledger keeps.

This settles X14 of the list of promises. A snapshot that was only in the trash, or whose every witness has lost all its `data/`, is recorded
nowhere, and is listed again: to guess would lose backups.

**Test.** `successors::a_copy_of_the_ledger_from_before_a_purge_does_not_bring_the_snapshot_back` in the simulation.
