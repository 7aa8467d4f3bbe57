# Another cluster at a dead node's address stopped backups and recoveries

Found by an independent test of the ledger, by a model.

**How it showed.** Hosts without a cache failed with `wrong_cluster`, though five other addresses in their credentials worked.

**Cause.** The ledger's client and the recovery took that error from any one address as final.

**Fix.** Both pass over such an address, and give the error only if no other can be meant.

**Test.** `a_host_and_a_recovery_pass_over_an_address_that_another_cluster_has`.
