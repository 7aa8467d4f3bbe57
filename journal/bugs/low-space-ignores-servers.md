# `LOW SPACE` came too late for unequal servers

**Found by** an independent test of the storage nodes, by a model.

**How it showed.** The cluster stopped bearing the loss of a server at "63% full".

**Cause.** The capacity knew racks, but not the servers that count where racks are too few.

**Fix.** It goes by the same level as placement.

**Test.** `the_capacity_is_that_of_the_servers_if_the_racks_are_too_few`.
