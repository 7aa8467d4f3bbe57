# The drill of an interrupted recovery sometimes listed forgotten snapshots

**Found** by CI. On a busy machine it then failed in 2 of 32 runs of two builds after 0.6.0, and in none of 16 of 0.6.0.

**Likely cause,** by reading. The drill kept the ledger of the second node, and killed all nodes just after a backup. That node needn't have had the last commit. The others' shards then prove that commits are missing, and the recovery lists the trash again, which is a stated limit.

**Fix.** The drill waits until a follower has the leader's position, by the metric `node_position`, and keeps that one's ledger. It demands the same as before. A first fix kept the leader's, and so no longer tested a follower's.
