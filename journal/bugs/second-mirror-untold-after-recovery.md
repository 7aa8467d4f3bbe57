# After a recovery, only one mirror was told of a revocation

Found by an independent test of the fix of `fill-undoes-revocation`, by a model.

**How it showed.** `host revoke` exited 0 without a word, and a fill from the other mirror let the host in.

**Cause.** A predecessor's mirror was passed over unless it was the watched one, so that a drill would write to none.

**Fix.** A cluster whose audit record goes back to that mirror's last push was recovered, and tells it. Any other says that it hasn't.

**Test.** `mirror::successors::a_recovered_cluster_tells_each_of_its_mirrors_of_a_revocation`.
