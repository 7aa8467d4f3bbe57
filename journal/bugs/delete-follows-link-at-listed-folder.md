# `--delete` followed a new symlink in a tree that `find` had listed

**Found by** an independent test of restores, by a model.

**How it showed.** A site was saved from `find -print0`. Root later replaced a folder deep in it by a symlink to a shared one. A restore with `--delete` emptied that, and exited 0.

**Cause.** A restore follows a symlink at a path that was named in the backup, as a backup would. Such a list names every folder.

**Fix.** Only a path that lies in no other named one counts, apart from `/`. Below that a symlink is replaced, as the manual says. This needs no new record, so it holds for older snapshots too.

**Cost.** If both `/srv` and `/srv/data` were named, and the latter has since become a symlink, the restore now puts a folder in its place. What it led to stays as it is.

**Test.** `reading::keeping::a_symlink_in_place_of_a_folder_that_find_has_listed_is_not_followed`.
