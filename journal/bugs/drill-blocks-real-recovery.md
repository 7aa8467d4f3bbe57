# A rehearsal at a retired address blocked the real cluster's recovery

Found by an independent test of recoveries, by a model.

**How it showed.** `recover` refused, because two nodes had one number, and advised to empty one side.

**Cause.** It took every node that accepted the admin's credential for one of the cluster's.

**Fix.** Nodes name their founding, and a recovery passes over all but the earliest that its credential leads to.

**Test.** `a_host_uses_a_filled_cluster_only_once_the_original_is_lost`.
