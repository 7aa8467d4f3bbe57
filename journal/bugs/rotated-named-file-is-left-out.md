# A log that was rotated among the named paths was left out

Found by an independent test of a host's backups, by a model.

**How it showed.** `cairn backup logs/*` exited 0 without the log that had moved to a name which had had its turn.

**Cause.** Named files have no listing to be compared with.

**Fix.** A named file disturbs the first look if both it and its folder have changed since the backup began, so that all named files are
rechecked. If that recheck finds one replaced, a second follows. On a share the times can't be compared, so named files there are always rechecked.

**Test.** `displacing::a_named_file_that_is_rotated_to_another_named_path_is_saved`, and its like for a share.
