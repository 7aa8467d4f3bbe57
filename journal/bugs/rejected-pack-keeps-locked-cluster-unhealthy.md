# A rejected pack kept a locked cluster unhealthy

**Found by** an independent test of the lock, by a model.

**How it showed.** After a check had rejected a pack and all snapshots were whole again, `status` went on failing until the lock had passed, which may take years.

**Cause.** The lock keeps a rejected pack, and health counted every lost pack.

**Fix.** A pack that a lock keeps counts as lost only while the loss is being assessed, or a snapshot is damaged. A purge still waits for it, as for all that is locked.

**Test.** The simulation's `a_rejected_pack_that_no_snapshot_needs_leaves_a_locked_cluster_healthy`.
