# A subvolume was saved empty if its snapshot was removed meanwhile

Scripts: `removed-inner-snapshot-exits-0`. Found by an independent test of the file of jobs, by a model.

**How it showed.** Someone deleted the job's snapshot of `/home/zoe` before its turn. The backup had an empty folder there, and exited 0.

**Cause.** The top of a deleted subvolume stays open, and listing it gives `ENOENT`. The walk takes that for a folder that was removed, which is no flaw on a live disk.

**Fix.** After the walk, each snapshot that stood in for a path is listed once more, and one that has gone is named. That covers `--read-from` too, and a removal in mid-walk.

Our first form told snapshots from live mounts by their devices, and found none: a deleted subvolume gives up its device number.

**Test.** `jobs::subvolumes::a_subvolume_whose_snapshot_is_removed_meanwhile_is_named`.
