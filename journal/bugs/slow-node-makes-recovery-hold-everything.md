# A slow node made a recovery hold every snapshot

Found by an independent test of the ledger, by a model.

**How it showed.** `recover --anew` of a large cluster said that protections might be lost, though nothing was.

**Cause.** The plan is drawn twice. The halted ledger in between went on committing, so a late node's placement seemed to prove that commits were lacking.

**Fix.** Only the first plan judges that.

**Test.** `a_node_that_is_slow_to_restart_in_a_recovery_causes_no_hold`.
