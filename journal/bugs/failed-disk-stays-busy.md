# A disk whose journalled sync had failed couldn't be unmounted

**Found by** an independent test of the cluster, by a model.

**How it showed.** A disk dropped out within two seconds of a backup. The node took it out of service, but `umount` said that it was busy, in five runs of six.

**Cause.** The journal held the volume's file until a sync succeeded, and `Journal::close` returned at the failed one.

**Fix.** It closes all its files whatever the sync says. After a failure the journal and its flag stay on their disks, and the log takes no more batches.

**Test.** `a_journal_whose_volume_fails_closes_its_files_and_keeps_its_records`, in `crates/cluster/store-disk/src/shard_store/log/journal.rs`.
