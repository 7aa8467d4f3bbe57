# One hung move stopped all evening out onto a node

**Found by** an independent test of the storage nodes, by a model.

**How it showed.** A new node couldn't reach three old ones. It was given nothing more, not even by the others.

**Cause.** A node takes one batch of slots at a time, all are filled at once, and nothing ever took a move back.

**Fix.** A node reports the groups whose shards it has failed to get. After 40 s without progress the leader moves those slots
back, and for an hour plans no evening out between those two nodes.

**Cost.** While the path stays broken, the move is tried again each hour and by each new leader.

**Test.** `health::growth::moves_between_nodes_that_cannot_reach_each_other_hold_up_no_others`.

Going by a lack of progress alone took back moves that were merely slow, which the test of a backup that waits for room showed.
