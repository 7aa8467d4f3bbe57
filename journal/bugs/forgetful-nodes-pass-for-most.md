# Two emptied nodes of seven were recovered, and both sides confirmed backups

**Found by** an independent test on real processes, by a model.

**How it showed.** Two nodes of seven lost `data/` and were cut off. `cairn recover --yes` beside them exited 0 without `--gone`, and both they and the other
five confirmed backups. A merge afterwards kept them all. Two old disks from when the cluster had three nodes are the same case.

**Cause.** The recovery took the number of members from the nodes that answered. These knew of none but themselves, and so were all.

**Fix.** Every command keeps the members' addresses in the admin's file, up to twelve. Each of those that is silent, and that no node knows, now counts as a
node. `--gone` takes such an address.

**What is left.** If the admin's file is as old as the disks, nothing on that side of the cut has ever heard of the others, and it can't be told from a small cluster.

**Test.** `majority::nodes_that_have_forgotten_the_others_are_not_taken_for_most`.
