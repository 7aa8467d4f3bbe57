# A named path below a marked folder had its neighbours saved too

Scripts: `named-path-opens-marked-folder`. Found by an independent test of backups, by a model.

**How it showed.** With `/home/ann/.nobackup`, a backup of `/home` and `/home/ann/docs/wanted` saved all of `docs`.

**Cause.** A marked folder keeps the names that lead to named paths, and those counted as wanted, as their folder did.

**Fix.** They count as excluded, as under a pattern, and the snapshot notes them as gaps for `restore --delete`.

**Test.** `selecting::a_path_that_is_named_below_a_marked_folder_brings_no_neighbour`.
