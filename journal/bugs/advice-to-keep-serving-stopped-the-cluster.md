# The advice to keep an old cluster serving stopped it

Found by an independent test, by a model.

**How it showed.** An upgraded node waited beside two of 0.5.0, and advised upgrading those to 0.6.0. The cluster then had no leader.

**Cause.** A node that waits is a dead voter, and the restart of another beside it stops the ledger.

**Fix.** The advice is to put the earlier release back first, and to upgrade one release at a time.

**Test.** `a_node_that_waits_names_the_older_nodes_the_hold_the_hosts_and_the_next_step`.
