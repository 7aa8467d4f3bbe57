# `recover` kept advising `--anew` for a drained node

Found by an independent test of recovery, by a model.

**How it showed.** A drained node was left running, and the admin's credential still had its address. After a recovery, `cairn recover` said that it belonged to another ledger, and
advised `--anew`. That exited 0, and the advice came back.

**Cause.** `Inquest::strays` counted every node with another ledger, but a plan takes a drained one back only if its ledger has gone on.

**Fix.** Both ask `gone_on_without`.

**Test.** `old_copies::a_drained_node_that_still_runs_calls_for_no_second_recovery`.
