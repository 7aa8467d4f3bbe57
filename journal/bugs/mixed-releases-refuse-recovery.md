# A recovery failed midway through an upgrade

Found by an independent test of upgrades, by a model.

**How it showed.** Two of five nodes still ran 0.5.0, and all had lost their ledgers. `cairn recover` said that nodes keep starting and stopping.

**Cause.** It sent the old form of the seal only to a node that didn't know the new one. A node of 0.5.0 without a ledger calls itself unavailable instead.

**Fix.** The old form also goes to each node whose testimony shows that it runs 0.5.0.

**Test.** `a_node_of_the_release_before_is_sealed_though_it_has_no_ledger` in the simulation.
