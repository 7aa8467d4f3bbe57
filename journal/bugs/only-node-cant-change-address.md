# only-node-cant-change-address

Found by an independent test of the operator's tools, by a model.

**How it showed.** An only node whose `address` was changed never registered it.

**Cause.** It looked for its cluster only at the old address.

**Fix.** Its own address is one of its seeds.

**Cost.** None.

**Test.** `old_copies::an_only_node_can_move_to_another_address`.
