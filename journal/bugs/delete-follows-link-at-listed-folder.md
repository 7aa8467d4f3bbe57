# `--delete` followed a new symlink in a tree that `find` had listed

**Found by** an independent test of restores, by a model.

**How it showed.** A site was saved from `find -print0`. Root later replaced a folder deep in it by a symlink to a shared one. A restore with `--delete` emptied that, and exited 0.

**Cause.** A restore follows a symlink at a path that was named in the backup, as a backup would. Such a list names every folder.

**Fix.** Only a path that lies in no other named one counts, apart from `/`. At a named path below that, a symlink stays, and is named as a failure. This needs no new record, so it holds for older snapshots too.

The first version replaced such a link by the folder. An independent test, by a model, showed that this was wrong for a link that the backup had read through `--read-from`. The record doesn't tell the two apart.

**Cost.** If both `/srv` and `/srv/data` were named, and the latter is a symlink, it takes a restore of its own, with `--strip-prefix`.

**Test.** `reading::keeping::a_symlink_in_place_of_a_folder_that_find_has_listed_is_neither_followed_nor_replaced`.

**Later.** That left the topmost named folders, with or without a list. [The record now says which links were followed](delete-follows-link-at-named-folder.md), which also ends the cost above.
