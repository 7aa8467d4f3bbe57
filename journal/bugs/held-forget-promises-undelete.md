# Commands promised what the cluster's level lacks

Scripts: `held-forget-promises-undelete`, `old-leader-drops-new-settings`. Found by an independent test of the
operator's tools, by a model.

**How it showed.** Below level 3, `forget` destroyed at once and said that `undelete` brings it back. Under a leader of
0.2.0, `policy set --max-backups --collect-at` printed both settings and stored neither.

**Cause.** Both printed what they had sent, whatever the level.

**Fix.** `forget` says "for good" there. `policy set` checks the level itself, and prints what it reads back.

**Test.** `upgrade::released::below_level_3_no_command_promises_what_takes_that_level`.
