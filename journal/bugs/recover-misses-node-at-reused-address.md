# A recovery missed a node at a dead member's address

Found by an independent test of the ledger, by a model.

**How it showed.** It called the running replacement silent, and sound snapshots damaged.

**Cause.** It called each address once, there under the dead node's id.

**Fix.** It calls an address for each node that is said to have it.

**Test.** `a_recovery_asks_the_node_that_has_a_dead_members_address`.
