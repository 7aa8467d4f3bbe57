# A disk that had lost all its volumes counted as whole in a recovery

Found by an independent test of recoveries, before the change was released, by a model.

**How it showed.** `recover` exited 0 without the snapshot, where 0.5.0 exited 3.

**Cause.** The note of the node's disks showed only that each disk was still there.

**Fix.** It also says whether its disk had shards. The loss of only some volumes, together with every copy of the ledger, still goes unnoticed unless a snapshot that is found needs them.

**Test.** `a_recovery_counts_a_node_as_lost_if_one_of_its_disks_or_journals_is`.
