# A small backup was confirmed by a replaced ledger before the successor could answer

**How it showed.** Three of five nodes were wrongly declared gone, and the other two recovered. A host that was 50 ms from those two had 10 of 10 small backups confirmed by the old ledger. 0.6.0 refused all.

**Cause.** To [spare backups the wait for a silent node](../what-a-silent-node-costs.md), the question for a successor raced the commit, with no least wait.

**Fix.** While a quarter of the nodes or more are down, the commit waits until they have answered, or the question is half a second old. A longer backup pays nothing.

**What is left.** With fewer down there is still no wait, unlike in 0.6.0. A successor then exists only if over three quarters of the nodes were declared gone while they ran, which the promises exclude. Waiting always would cost each small backup half a second whenever one node is silent.

**Test.** `a_small_backup_does_not_outrun_the_answer_of_a_distant_successor` in the simulation.
