# At level 3 the hold `lost-ledger` held nothing

Scripts: `lost-ledger-hold-is-empty-at-level-3`. Found by an independent test of upgrades and recovery, by a model.

**How it showed.** A cluster under `level hold` lost every copy of its ledger. `recover` said that the snapshots were on hold, and `forget` and `gc` then destroyed one.

**Cause.** At level 3 an adoption can't extend the hold, since 0.3.0 must apply it alike. So the plan put every host on hold. But with no ledger there are no hosts
until the adoption finds their snapshots. The test ran only at the newest level.

**Fix.** After the adoption, `recover` adds each host that the hold lacks, by the ordinary command. Nothing is deleted before that. Such a hold also showed 1970 as its date, so the plan now dates it.

**Test.** `successors::with_no_copy_or_an_old_one_everything_is_held_until_the_admin_releases_it`, now at both levels.
