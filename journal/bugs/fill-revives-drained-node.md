# fill-revives-drained-node

Found by an independent test of the mirror, by a model.

**How it showed.** After a fill, a machine that the old cluster had drained took the place of the new node with its number.

**Cause.** The new cluster has the old authority, and numbered its nodes from 1.

**Fix.** The mirror's remnant names the highest number that was removed, and `init --mirror` numbers nodes after it. Skipping all of
the old numbers was ruled out: a recovery with no ledger takes each lower number for a member that is away.

**Second fix.** The certificates of nodes that were members at the last push, or joined after it, still counted in the new cluster, also after a
break-in. No numbering can cover nodes that the mirror never heard of. So `init --mirror` draws a *founding*, which each of the new nodes' certificates
names, and a node accepts only nodes of its own. Test: `trust::nodes_of_another_founding_are_refused_by_either_side_and_hosts_by_neither`.

**Left.** Hosts keep their credentials through a fill, so they can't tell the foundings apart. Whoever has an old node's key and can take a new node's
address can pose as that node to a host, as with any stolen node.

**Test.** `fourth::a_node_that_was_drained_stays_refused_by_a_filled_cluster`.
