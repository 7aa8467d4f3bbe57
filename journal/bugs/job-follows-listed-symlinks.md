# A job didn't save listed symlinks as links

Scripts: `job-follows-listed-symlinks`, `snapshot-job-refuses-listed-symlinks`. Found by an independent test of
restores, jobs and losses, by a model.

**How it showed.** With `files_from` and a list from `find -print0`, `cairn run` followed each link, and saved an
unlisted private folder. With `snapshot = true` it refused the links, and exited 3.

**Cause.** A job reads its lists before the backup does, and kept their paths but not which were exact. The refusal of
symlinks in a stand-in never asked.

**Fix.** The exact paths are kept with the others, and such a path is refused only for a symlink above it.

**Test.** `a_listed_symlink_is_saved_as_one_with_and_without_snapshots`.
