# A drain and a backup that waited for room stopped each other

**Found by** an independent test of the storage nodes, by a model.

**How it showed.** Nothing was left to copy and new nodes were half empty, yet both stood still for five minutes.

**Cause.** The backup didn't let go of the drained node until its uploads had ended. Those slots stayed unfilled, and a node with
an unfilled slot was given no more.

**Fix.** A pack that waits for room no longer holds the release up, and the segment that must be committed first goes to the last
group of copies. A slot that waits for a writer doesn't keep its node from taking more.

**Test.** `health::growth::a_backup_that_waits_for_room_lets_go_of_a_node_that_is_drained`, and
`room_is_made_beside_a_move_that_waits_for_a_writer`.

The change to the planner alone wasn't enough: with one node more than the code is wide, no other slot could move.
