# A backup was told that the store is full while disks were away

**Found by** seed 4,856 of the simulation.

**How it showed.** The disks of four nodes of eight had died, and one small node was full. A backup failed with "the store is full", though two nodes had plenty of room.

**Cause.** After a loss the leader keeps room for copies of what is left, and calls a node full that lacks its share. A node with no working disk lacks it too.
A group may be too narrow for its parity while nodes are down, since they come back, but not if they are full.

**Fix.** Only a node that works can lack room for those copies.

**Test.** `failed_nodes_are_not_called_full_while_room_is_kept_for_a_loss`, in the simulation.
