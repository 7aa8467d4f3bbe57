# A disk that was away at its turn, and back by the end, was missing with exit 0

Found by an independent test of mounts, by a model.

**How it showed.** A disk was unmounted and mounted again during a long backup. The snapshot had only the folder beneath it.

**Cause.** Only the mount points of the first and the last table were compared. Mounts' ids wouldn't help, since they are used again.

**Fix.** The walk notes each mount point at which it opens a folder of the mount above. A lasting one that it was to enter is named.
Where a named symlink or `--read-from` leads elsewhere, it asks whether the folder that it has opened was hidden by a mount at the start.

**Test.** `series::mounts::a_disk_that_is_away_at_its_turn_is_named_though_it_comes_back`.
