# `status` said that backups would outlast a rack that had half of the nodes

**Found by** an independent test on real processes, by a model.

**How it showed.** Eight nodes at 4+2 stood in racks of four, two and two. `cairn status` gave no warning, and the manual promised that work goes on without any
one rack. With the large rack off, backups waited until the admin had named its nodes with `--gone`. After that, `status` went on saying `FEW NODES`.

**Cause.** `ledger_bears` counted only voters, though from level 5 a backup needs most of all members. The status didn't say which nodes were declared gone.

**Fix.** The margin is the smaller of the voters' and the members', and the leader says who is declared gone. The manual states the condition. That such a rack
stops backups is the price of rule 43, since the two halves could otherwise both confirm.

**Test.** `majority::the_ledger_is_said_to_bear_only_losses_that_leave_most_of_the_nodes`. The simulation destroys a rack by the voters' margin, as before.
