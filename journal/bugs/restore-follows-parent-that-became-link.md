# A restore trusted any symlink above a named folder

**How it showed.** An independent test of restores, by a model, found this. `current` had become a link to a release that no backup had, and `--delete` replaced and deleted its files with exit 0. `old-snapshot-follows-repointed-link` and `old-undo-strips-what-level-7-records` did the same with snapshots that record no links.

**Cause.** Above the named paths, a link of which the record said nothing was taken for a folder that had moved.

**Fix.** Only a recorded link to the same end is trusted. Behind any other a restore only adds, and names `--strip-prefix`. The console's target is the account's home, so it trusts the way there.

**Cost.** A rollback through a moved `/home`, or through any link with a snapshot of 0.6.0, needs `--strip-prefix`.

**Test.** `behind_a_parent_that_has_become_a_symlink_files_are_only_added`, in `crates/cairn/tests/cluster/reading/sparing.rs`.
