# A change to a costlier code took most of a node's reserve

Found by an existing test of the simulation, once a change elsewhere had shifted its
timing.

**How it showed.** A node was left with 184 KB of a reserve of 524 KB.

**Cause.** A batch was sized as if its copies spread evenly over all nodes. They can all go to one group.

**Fix.** While packs grow, a batch is sized by the node with the least room.

**Test.** `health::reshaping::recoding_stops_short_of_the_reserves_if_the_room_that_it_counted_on_has_gone`. Its seed 3
failed, so it now runs four.
