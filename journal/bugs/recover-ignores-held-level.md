# A recovery with no ledger raised the level

Scripts: `recover-ignores-held-level`. Found by an independent test of upgrades and recovery, by a model.

**How it showed.** In the middle of an upgrade, `recover` made a ledger of level 4, and the nodes of 0.3.0 exited.

**Cause.** With no copy, it took the newest level that its own build knew.

**Fix.** It asks the nodes what they support and hold. It never goes below level 3, since a hold at 2 may be older than
data of level 3.

**Test.** `successors::a_recovery_with_no_ledger_keeps_to_a_level_that_every_node_supports`.
