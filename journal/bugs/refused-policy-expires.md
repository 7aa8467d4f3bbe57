# A refused `policy set` left its rules in force

Scripts: `refused-policy-expires`. Found by an independent test of the core, by a model.

**How it showed.** `policy set --keep-last 1 --keep-yearly 11 --grace 30d --lock 11years` exited with 1, and three of
four snapshots were then destroyed.

**Cause.** It sent three commands one after another, the destructive one first.

**Fix.** They go in one change, which the leader first tries on a copy of the ledger. A leader can still die between
two, so what protects comes first. `host set` and `node drain` do the same.

**Test.** `changes::a_policy_that_is_refused_in_part_is_not_stored_in_part`.
