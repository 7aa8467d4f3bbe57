# fill-revives-drained-node

Found by an independent test of the mirror, by a model.

**How it showed.** After a fill, a machine that the old cluster had drained took the place of the new node with its number.

**Cause.** The new cluster has the old authority, and numbered its nodes from 1.

**Fix.** The mirror's remnant names the highest number that was removed, and `init --mirror` numbers nodes after it. Skipping all of
the old numbers was ruled out: a recovery with no ledger takes each lower number for a member that is away.

**Cost.** A mirror that 0.3.0 pushed to last has no such number, so push once after the upgrade. The certificates of nodes that were
members at the last push still count in the new cluster.

**Test.** `fourth::a_node_that_was_drained_stays_refused_by_a_filled_cluster`.
