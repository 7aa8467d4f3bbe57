# What a restore excluded was deleted and overwritten through a second view

Scripts: `restore-exclude-misses-second-view`. Found by an independent test of restores, by a model.

**How it showed.** `/srv/www` was also bound at `/srv/jail/www`, or named through a symlink. `restore --delete --exclude /srv/www/uploads` in place deleted new
uploads and rolled back edited ones, with exit 0.

**Cause.** The patterns were matched against one path of the folder. A view that they treat differently is restored in full, which is right only where it isn't mounted.

**Fix.** Before it begins, a restore with patterns asks the target which views and named paths are the same as another path (`restore/twins.rs`). The patterns
then match under both. A view of an excluded folder is left as it is, and named.

**Test.** `what_is_excluded_is_safe_under_every_path_that_the_target_has_for_it`.
