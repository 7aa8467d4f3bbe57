# `restore --delete` deletes what `--exclude` names, behind a named symlink

Scripts: `delete-ignores-exclude-behind-link`. Found by an independent test of the fixes to restores, by a model.

**How it showed.** `/srv/site` led to `/data/site`. `--path /srv/site/www --exclude /srv/site/www/uploads --delete` deleted new uploads, with exit 0.

**Cause.** `--path` was turned into the real path, and the patterns were matched only against that.

**Fix.** On entering a link's real path, the patterns also get as far as the link's own path takes them (`Patterns::add_link`).
A backup had the same gap, and saved such a folder. It now uses the same rule, and so does `--delete` for the backup's patterns.

**Test.** `what_is_excluded_by_the_path_of_a_named_link_is_spared`, and `a_backup_excludes_by_the_path_of_a_named_link_too_and_deleting_spares_that`.
