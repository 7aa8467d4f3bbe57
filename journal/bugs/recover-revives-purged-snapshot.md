# A recovery with no ledger listed a purged snapshot again

Scripts: `recover-revives-purged-snapshot`. Found by an independent test of the known bugs, by a model.

**How it showed.** A snapshot was purged while a node was off. Every copy of the ledger was then lost, and `recover`
listed the snapshot again from that node's shards.

**Cause.** Only the ledger recorded that a snapshot was forgotten, and only voters store the ledger.

**Fix.** Every node notes in `data/forgotten` which snapshots have left the trash, and a recovery uses the latest note.
To infer a purge from missing copies of the record was ruled out: lost disks look the same, and the guess would lose a
confirmed backup.

**Test.** `successors::a_snapshot_that_was_purged_while_a_node_was_off_stays_gone_when_the_ledger_is_lost`.

**Second fix.** The snapshot still returned if the nodes that saw the purge lost `data/` and kept their disks for shards. Each of those disks
now has a copy of the note, which a node reads if its own is gone.
Test: `successors::a_purge_outlasts_the_loss_of_every_data_folder_if_the_disks_for_shards_are_left`.

**Cost.** Up to a megabyte is written on each disk when snapshots leave the trash.

**No fix can exist** if every node that saw the purge loses all its disks. The disks that are left are then exactly as they would be had there
been no purge, and the recovery must keep a confirmed backup. It lists the snapshot under the hold `lost-ledger`, and says that forgotten ones may be back.
