# `--overwrite never` and `if-newer` replaced files

Also: `if-newer-replaces-fresh-edit`.

**Found by** an independent test of restores, by a model.

**How it showed.** A file was replaced if the first look at it failed, or if its user saved it while the restore was busy with others.

**Cause.** The rule was applied only when planning, up to 4 GB ahead, and any error there meant that no file was in the way.

**Fix.** `DraftName::publish` looks again just before the rename, and applies the rule. Only `ENOENT` means absent there. A write between that look and the rename is still lost: Linux has no conditional rename.

**Test.** `reading::keeping::a_file_that_was_missed_at_first_is_still_not_overwritten`.
