# Rot in different blocks failed a read while a node was down

**Found by** an independent test of the storage nodes, by a model.

**How it showed.** Every block was sound in `k` shards on nodes that were up, and the restore still waited for more nodes.

**Cause.** A range was split only if no silent node could have made up the number.

**Fix.** It is split whenever the damaged shards could.

**Test.** `gaps::rot_in_different_blocks_is_read_around_beside_a_node_that_is_down`.
