# A recovery took emptied nodes for ones that had kept their disks

Found by an independent test of the known bugs, by a model.

**How it showed.** Two of six nodes missed a backup, and the other four came back empty. The recovery exited 0, and didn't say that snapshots might be missing.

**Cause.** A node counted as whole if it had a copy of the ledger, and an empty one fetches that from any voter.

**Fix.** Each disk [notes the disks that hold its node's shards](../proof-in-a-recovery.md), and a node is whole only if all of those are there.

**Test.** `a_recovery_doubts_the_copies_of_voters_who_may_have_missed_a_commit`.
