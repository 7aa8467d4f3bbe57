# Two emptied nodes of seven were recovered, and both sides confirmed backups

**Found by** an independent test on real processes, by a model.

**How it showed.** Two nodes of seven lost `data/` and were cut off. `cairn recover --yes` beside them exited 0 without `--gone`, and both they and the other
five confirmed backups. A merge afterwards kept them all. Two old disks from when the cluster had three nodes are the same case.

**Cause.** The recovery took the number of members from the nodes that answered. These knew of none but themselves, and so were all.

**Fix.** Every command keeps the members' addresses in the admin's file, up to twelve. Each of those that is silent, and that no node knows, now counts as a
node. `--gone` takes such an address.

If no node that answers has a ledger or a note of the members, their number is unknown, and the recovery is refused until the admin adds `--gone all-others`. From level 6 any disk
that is left has a note of the members.

**What is left.** If the disks and the admin's file all date from before the cluster grew, that side of the cut is byte for byte
the small cluster, which must be recoverable. No fix can tell the two apart.

**Tests.** `majority::nodes_that_have_forgotten_the_others_are_not_taken_for_most`, `at_level_5_nodes_that_have_only_their_shards_are_not_taken_for_most` and `emptied_nodes_are_not_taken_for_most_though_the_credential_names_no_others`.
