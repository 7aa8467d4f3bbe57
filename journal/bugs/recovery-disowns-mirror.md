# After a recovery with no ledger, the cluster's own mirror was another's

Scripts: `recovery-disowns-mirror`. Found by an independent test of the mirror's fixes, by a model.

**How it showed.** A filled cluster lost every copy of its ledger before it had pushed. After `recover`, each push to the mirror that it came from was refused, also with `--anew`.

**Cause.** With no copy, the predecessors were only the ledgers that shards name.

**Fix.** They include the lineage in each node's milestone, if that shares a ledger with them.

**Test.** `a_filled_cluster_that_loses_its_ledger_may_still_push_to_the_mirror_that_it_came_from`.
