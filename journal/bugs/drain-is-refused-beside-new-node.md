# A drain was refused with "add a node first" just after a node was added for it

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A cluster of six at 4+2 got a seventh node, and began to rebalance. The drain of any old node was then refused.

**Cause.** In a group whose slot is moving, both its old and its new node are holders. So none of the seven was free.

**Fix.** The refusal now tells this case apart, and says to wait for the moves.

**Still so.** The drain has to wait. The ledger's rules, which are frozen for released levels, have a drained node hand over all its slots at once, and give no node two slots of a group. Taking the move back doesn't help,
since the new node then stays a holder until the old one is whole again.

**Test.** `a_drain_that_lacks_only_the_end_of_a_move_asks_for_no_new_node`, in `policy::tests`. `a_drain_may_begin_while_a_slot_moves_to_the_only_node_to_spare` expects the wait.
