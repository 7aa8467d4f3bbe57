# Confirmed backups were lost if a disk couldn't take its journal after a power cut

Found by an independent test, by a model, before the feature was released.

**How it showed.** All three nodes lost their power just after some backups. At the next start one disk of each was full, or mounted read-only. Two of three confirmed snapshots were then damaged, though
each node had a sound second disk, and the shards were whole in the journals. Neither making room nor another restart brought them back. A disk that died and stayed mounted also kept its journal on the SSD, even after a purge.

**Cause.** A journal could only be replayed into its own volume, and only while that was loaded. After a failure the node counted on repair, but a power cut leaves all nodes without the same shards. A volume
that held no synced shard was then removed as empty, so that no later start looked at its journal.

**Fix.** A journal that no open volume uses is a source of shards like any other. Whenever its disks change, and before repair begins, the node stores anew each wanted shard of it that it lacks: on any disk, or on the SSD if
all are full. It tries until that has worked, and then removes the journal. Failing the disk instead would have taken all its other shards out of service.

**Tests.** `the_shards_of_a_journal_that_cannot_be_replayed_are_stored_anew_and_it_is_removed` and `the_journal_of_a_disk_that_dies_and_stays_mounted_is_removed`.
