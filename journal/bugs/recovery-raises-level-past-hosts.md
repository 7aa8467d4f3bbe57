# A recovery without a ledger raised the hosts' level past the hosts

Found by an independent test of upgrades, by a model.

**How it showed.** A host of the previous release couldn't restore its snapshot after the next collection.

**Cause.** With no copy of the ledger, the hosts' level was set to the cluster's.

**Fix.** From level 6 every node notes it. A cluster that is held below that still has the fault.

**Test.** `revocations_rights_the_mirrors_schedule_and_usage_outlast_the_only_ssd`.
