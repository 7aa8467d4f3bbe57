# A recovery with no ledger listed a purged snapshot again

Scripts: `recover-revives-purged-snapshot`. Found by an independent test of the known bugs, by a model.

**How it showed.** A snapshot was purged while a node was off. Every copy of the ledger was then lost, and `recover`
listed the snapshot again from that node's shards.

**Cause.** Only the ledger recorded that a snapshot was forgotten, and only voters store the ledger.

**Fix.** Every node notes in `data/forgotten` which snapshots have left the trash, and a recovery uses the latest note.
To infer a purge from missing copies of the record was ruled out: lost disks look the same, and the guess would lose a
confirmed backup.

**Test.** `successors::a_snapshot_that_was_purged_while_a_node_was_off_stays_gone_when_the_ledger_is_lost`.

**Cost.** Up to a megabyte is written on each node when snapshots leave the trash. If every node that saw the purge
loses all of its `data/`, the snapshot still returns.
