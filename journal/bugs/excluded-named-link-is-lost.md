# A named symlink in an excluded folder wasn't saved

Scripts: `excluded-named-link-is-lost`. Found by an independent test of restores, jobs and losses, by a model.

**How it showed.** `backup /srv /srv/apps/current --exclude /srv/apps` saved the files behind the link but not the link,
and `restore --delete` removed the live one.

**Cause.** Only the real path counted as named.

**Fix.** The first symlink on such a path is named too, and is saved as a link.

**Test.** `a_named_link_in_an_excluded_folder_is_saved_as_a_link`.
