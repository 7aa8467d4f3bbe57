# A subvolume was saved empty if its snapshot was removed meanwhile

Scripts: `removed-inner-snapshot-exits-0`, `read-from-unmounted-exits-0`, `silent-read-from-hangs-backup`, `excluded-mount-flaws-read-from`. Found by independent tests of the file of jobs and of its fix, by a model.

**How it showed.** Someone deleted the job's snapshot of `/home/zoe` before its turn. The backup had an empty folder there, and exited 0.

**Cause.** The top of a deleted subvolume stays open, and listing it gives `ENOENT`. The walk takes that for a folder that was removed, which is no flaw on a live disk.

**Fix.** After the walk, each snapshot that stood in for a path is listed once more, and one that has gone is named. That covers `--read-from` too, and a removal in mid-walk.

A snapshot that is mounted is unmounted first, and its bare mount point lists well. So a `--read-from` folder that has lost a mount by then is named too, even if that was after its turn, unless the options leave that mount out.

Our first form told snapshots from live mounts by their devices, and found none: a deleted subvolume gives up its device number. The second listed a silent share too, and hung the backup. No server is asked now.

**Test.** `jobs::subvolumes::a_subvolume_whose_snapshot_is_removed_meanwhile_is_named`, and `series::mounts::a_snapshot_that_is_read_in_place_of_a_path_and_is_unmounted_meanwhile_is_named`.
