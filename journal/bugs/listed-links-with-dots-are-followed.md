# Symlinks in a list from `find ../x -print0` were followed

Scripts: `listed-links-with-dots-are-followed`. Found by an independent test of backups, by a model.

**How it showed.** Each link came back as what it led to, with exit 0.

**Cause.** The named paths had their `..` resolved, and the set of those that mustn't be followed hadn't, so the two never matched.

**Fix.** The one place that resolves a path also enters the result in that set.

**Test.** `reading::latest::a_symlink_that_is_listed_by_way_of_dots_is_saved_as_one`.
