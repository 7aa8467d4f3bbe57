# What a restore excluded was deleted and overwritten through a second view

Scripts: `restore-exclude-misses-second-view`. Found by an independent test of restores, by a model.

**How it showed.** `/srv/www` was also bound at `/srv/jail/www`, or named through a symlink. `restore --delete --exclude /srv/www/uploads` in place deleted new
uploads and rolled back edited ones, with exit 0.

**Cause.** The patterns were matched against one path of the folder. A view that they treat differently is restored in full, which is right only where it isn't mounted.

**Fix.** Before it begins, a restore with patterns asks the target which views and named paths are the same as another path (`restore/twins.rs`). The patterns
then match under both. A view of an excluded folder is left as it is, and named.

**Test.** `what_is_excluded_is_safe_under_every_path_that_the_target_has_for_it`.

## What the first fix missed

Scripts: `restore-exclude-misses-named-view`, `view-contents-exclude-drops-origin`. Found by an independent test of that fix, by a model.

| How it showed | Cause | Fix |
|---|---|---|
| The uploads were still deleted if the backup had named the view, or `--strip-prefix` left the origin out | Bind mounts were known only from the snapshot's views, and only within the prefix | The machine's table of mounts is asked too |
| The same with a named link to a view, or two links | The patterns were shared once in each direction | They are shared until nothing changes |
| `--exclude '/jail/usr/*'` silently restored nothing of `/usr`. The fix had caused this | Only a view whose own path matched counted as wholly excluded | So does one in which every name matches |

**Test.** `what_is_excluded_is_safe_however_the_backup_came_by_its_second_path` and `excluding_all_that_is_in_a_view_leaves_its_origin_to_be_restored`.
