# recover-ignores-returned-disks

Found by an independent test of the operator's tools, by a model.

**How it showed.** Nodes returned with an empty `data/` and sound disks. A rerun of `recover` called the snapshot damaged, and
advised forgetting it.

**Cause.** They had joined the new ledger, so the rerun only repeated the check.

**Fix.** A rerun begins anew if a node that the ledger wasn't made from holds a predecessor's shards.

**Cost.** Such a rerun interrupts backups.

**Test.** `successors::a_snapshot_whose_record_is_only_on_absent_nodes_outlasts_a_recovery_with_no_ledger`.
