# A purge of the mirror exited 0 while a hold or the lock kept the data

Found by a reading of the code, and as X21 of the list of promises, by a model.

**How it showed.** `mirror push --purge --delay 0s` exited 0 three times, and the snapshot still restored from the mirror.

**Cause.** Keeping it was right, but neither case was among the reasons that a purge reports.

**Fix.** It exits with 3 and names the reason. The guide to erasing says that the lock binds it.

**Test.** `mirror::keeping::a_purge_says_that_a_lock_keeps_what_the_cluster_had_erased_before_it` and `a_snapshot_that_is_held_or_locked_in_the_trash_stays_whole_in_the_mirror`.
