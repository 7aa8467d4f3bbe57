# `--delete` emptied what a new symlink at a named folder led to

**Found by** an independent test, by a model.

**How it showed.** A folder that was named in the backup became a symlink to a shared one. A restore with `--delete` emptied that, and exited 0.

**Cause.** A backup follows a link that it is given, so a restore followed any link in that place. The record didn't say whether there had been one.

**Fix.** From level 7 the record has a hash of each followed link's path and text. Behind any other link at a named folder, a restore only adds.

**Test.** `reading::accounting::behind_a_named_symlink_that_the_backup_did_not_follow_files_are_only_added`.
