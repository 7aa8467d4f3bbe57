# A snapshot that something else held stayed, and filled its pool

Found by an independent test on real volumes, by a model.

**How it showed.** A container started while a job ran, or a program such as `updatedb` stood in the snapshot when the job ended. The job failed, as `lvremove`, `zfs destroy` or `umount` found the snapshot in use.
A thin one then stayed with nothing to watch it. The host rewrote a table, the pool filled, and its writes failed.

**Cause.** A new mount namespace gets a copy of every mount, and an `umount` doesn't reach a private copy. And the watcher ended before the removal, whether or not that then worked.

**Fix.** The snapshot's folder is removed and made again before the snapshot goes, which unmounts it in every namespace. Whenever a removal fails, for whatever reason, a read-only thin snapshot is given up as for a full pool, so it takes no room while it stays.
A writable one is never touched. ZFS has no way to free a snapshot that has open files, so there the job still fails and names it.

**Tests.** `a_container_that_starts_during_a_job_does_not_keep_its_snapshot` and `a_thin_snapshot_that_cannot_be_removed_takes_no_room`, in the guest.
The second at first rewrote its table in one go, and failed with the fix too. Most likely that is the passing need for room that [the design](../volume-snapshots.md#a-full-pool) describes, which outlasts a snapshot. It now syncs after each 4 MiB, and still fails without the fix.
