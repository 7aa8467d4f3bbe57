# A recovery made a removed node a member again

Found by an independent test of the ledger, by a model.

**How it showed.** Its old `node.toml` then joined unasked.

**Cause.** Each gap in the nodes' numbers was taken for a member, and a removal at the end of a log was passed over.

**Fix.** From level 6 every node notes all nodes with their states. A removal at a log's end counts at any level. The plan also names the drains that it cancels.

**Test.** `a_removed_node_stays_removed`.
