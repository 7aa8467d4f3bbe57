# A node that repair had filled never mended its rotten shards

**Found by** seed 5314 of the simulation.

**How it showed.** Repair said "its disk is full" for ever, and the cluster stayed unhealthy.

**Cause.** Repair leaves the last of a disk to collection, and a bad shard's room is freed only once its replacement is written.

**Fix.** A shard that replaces one on the same disk may use collection's room, and pass the node's `capacity` by its own size, since it gives as much back. Deleting the bad shard first was rejected: its sound blocks may be needed to rebuild it.
A disk with less free space than one shard, collection's room included, still has to wait for space.

**Tests.** `a_node_that_repair_has_filled_still_mends_its_rotten_shards` and `a_damaged_shard_is_mended_though_the_nodes_capacity_has_no_room_for_a_second`.
