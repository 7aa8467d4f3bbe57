# A returning node's stale copy was believed

Scripts: `returned-node-puts-all-on-hold`, `returned-node-revives-erased-snapshot`. Found by an independent test of
upgrades and recovery, by a model.

**How it showed.** A node that had missed a recovery was taken back with `--anew`. Every snapshot was put on hold,
though nothing was lost. If 0.3.0 had made the first recovery, a released hold came back too, with its erased snapshot.
No release had this fault.

**Cause.** The old ledger's shards and milestones were judged by the only copy left of it. Below level 4 a successor
doesn't note how far it knows its predecessor.

**Fix.** What a successor already knows proves no loss. A predecessor's copy is passed over if the successor's audit
record has its last deed, and the successor knows all its snapshots.

**Test.** `successors::a_node_that_missed_a_recovery_brings_back_no_released_hold_and_causes_no_other`.
