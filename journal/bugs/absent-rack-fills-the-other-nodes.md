# An absent rack's shards filled the other nodes

Found by an independent test of the core, by a model.

**How it showed.** Nine nodes were 68% full, and a rack of three went. Backups went on until its slots were given to the others, which filled up. Then no backup ended.

**Cause.** The choice of a slot's new node only preferred one with room.

**Fix.** If an absent node's slots would fill another beyond 98%, the cluster by itself moves only those that fit under 90%. A first version had only the lower limit, and an independent test
showed that it left half of a node unrebuilt in a cluster that had room for all (`failed-node-stays-unrebuilt-despite-room`). The price is that the other slots keep less parity until the rack returns, nodes are added, or the admin runs `cairn node rebuild`.

**Test.** `an_absent_racks_slots_move_only_as_far_as_they_leave_room_for_backups` in the ledger's `policy`.
