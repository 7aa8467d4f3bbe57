# A cluster's own push kept its fill from ending

Found by an independent test of the promises under load, by a model.

**How it showed.** After it had pushed a snapshot and forgotten it, every fill was refused.

**Cause.** The fill offered the cluster's own rows, which the ledger took for a later cluster's.

**Fix.** It passes over them in a manifest of its own.

**Test.** `a_fill_reports_a_rotten_pack_and_ends_after_the_clusters_own_push`.
