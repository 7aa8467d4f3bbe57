# A node with a new address never got a seat

Found by an independent test of the ledger, by a model.

**How it showed.** After a node without a seat had moved, a voter's drain never ended. A voter that moved with an empty disk stayed `catching up`.

**Cause.** Raft kept the first address that it had for a node, until that node called it as a voter.

**Fix.** The address in the leader's wish, which comes from the map, replaces it unless the log has the same one. A voter that has just moved still says so itself, since the commit of its new address may need its vote.

**Test.** `membership::a_node_that_has_moved_gets_a_seat_and_keeps_one_with_an_empty_disk` in `cairn-ledger-service`.
