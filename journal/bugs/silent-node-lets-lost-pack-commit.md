# A backup committed a pack that was gone

**Found by** an independent test of the known bugs, by a model.

**How it showed.** Three nodes lost their shards between two checkpoints, and one of them was down at the commit. The backup
exited 0, and didn't restore.

**Cause.** The leader refused a pack only on proof of its loss. A silent node, or a survey that timed out, let it pass.

**Fix.** A pack that too few nodes can vouch for is refused if it has lost shards, and those that answer have too few. A node that
hangs counts as silent after 2 s, and the others' answers still count.

**Cost.** The backup makes another pass, and a stream fails, even if the silent node has its shard.

**Test.** `uncommitted::a_pack_that_has_gone_is_not_committed_on_the_hope_of_a_silent_node`.
