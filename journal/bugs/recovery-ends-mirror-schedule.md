# A recovery without a ledger ended the mirror's schedule unsaid

Found by an independent test of the operator's tools, by a model.

**How it showed.** No later backup was pushed, and the mirror heard of no revocation.

**Cause.** The nodes' notes had neither the schedule nor the known mirrors.

**Fix.** From level 6 they have both. Otherwise the recovery says that it knows no mirror.

**Test.** `revocations_rights_the_mirrors_schedule_and_usage_outlast_the_only_ssd`.
