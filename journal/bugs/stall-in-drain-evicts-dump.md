# A stall of the cluster made a round evict a live backup

Scripts: `stall-in-drain-evicts-dump`. Found by an independent test of the core, by a model.

**How it showed.** All nodes stalled for over a lease just after a condemnation. On waking, the round evicted a dump,
which failed.

**Cause.** The drain waited on a plain timer, whereas the leases' clock stands still in a stall.

**Fix.** It waits in 64 steps, so a stall costs a backup one of them.

**Test.** `collection::grace::a_stall_of_the_whole_cluster_during_the_drain_evicts_no_backup`.
