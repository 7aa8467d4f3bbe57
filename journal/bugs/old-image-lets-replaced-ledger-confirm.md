# One old disk let a replaced ledger confirm backups

Found by an independent test of the known bugs, by a model.

**How it showed.** Three voters of seven nodes were cut off, and the other four were recovered. One of those went back to an image and joined the three. Both ledgers then confirmed a backup.

**Cause.** A seal lies only on its node's disk, and a bare majority has none to spare.

**Fix.** Someone has to wait, since the three can't tell that node from one that merely restarted while three others are dead. To make the restarted node wait would stop backups in an ordinary outage. So the recovery refuses, as it already did with a witness, until one more node answers or is declared gone.

It refuses only if the silent nodes may be most of the voters. Otherwise the old ledger can't find a leader, because a restarted voter doesn't count until most voters have answered it. So two of three nodes still recover unaided, and so do three of five voters with their logs.

**Test.** `a_recovered_node_that_goes_back_to_an_old_disk_never_lets_two_ledgers_confirm` in the simulation. Its admin now names the nodes that are off when a recovery asks for that.
