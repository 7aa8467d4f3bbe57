# A new node took the id of one that was given up

**Found by** an independent test of the storage nodes, by a model.

**How it showed.** An empty machine was invited under a gone node's name. It passed for that node's return and was removed at
once, so the old disks were refused and the packs stayed lost.

**Cause.** `node invite` refused only the names of members, and the ledger gives a known name its old id.

**Fix.** The leader refuses the name of a gone node.

**Test.** `health::outages::a_new_node_cannot_take_the_name_of_one_that_may_bring_back_lost_packs`.
