# A backup called the store full while the nodes with room were only down

**Found by** the simulation, in seed 1248 of commit `9378797`.

**How it showed.** Two small nodes refused a shard while three large ones were marked down. The backup failed at once with "the store is full", where it
should have waited for them.

**Cause.** Once a writer had met a full node, it took any `Unavailable` answer to its request for a group for a lack of space.

**Fix.** It does so only if too few nodes have room even with those that are away, which is the leader's rule too.

**Test.** `regressions::a_store_is_not_called_full_while_a_node_with_room_is_only_down`.

**Wrong guess.** A first test filled two disks, and passed without the fix. The leader then knows of them and has the writer wait for room. The fault needs
nodes that are too small for a shard without being marked full.
