# A hold exited 3 after three of seven nodes had been recovered

**Found by** running the scripts of earlier bugs again. 0.6.0 exited 0.

**Cause.** Three voters count as too few while the nodes would fill five seats, since [two old disks would still name five](../voters-seats.md#filling-seats). The four nodes that were named in `--gone` counted towards those seats, though they never had the new ledger.

**Fix.** A node that is declared gone, and took no part in the recovery that made the ledger, doesn't count. One that is declared gone from a ledger which it has had still does.

**Test.** `a_hold_lasts_on_three_nodes_whose_ledger_the_others_never_had`, in the simulation.
