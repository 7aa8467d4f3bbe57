# A recovery by 0.5.0 sealed the nodes before it was refused

Found by an independent test of level 6, before its release, by a model.

**How it showed.** At level 6, `recover` of 0.5.0 was told to upgrade. The cluster then had no leader, even once all its nodes were back.

**Cause.** Nodes checked the caller's level only when it sent the new ledger. Its seal came first, and named no level.

**Fix.** The seal names its sender's level, and the same check refuses both. The old request counts as level 5.

**Test.** `old_programs::earlier_releases_neither_check_nor_seal_nor_recover_a_cluster` in `dev/sim`.
