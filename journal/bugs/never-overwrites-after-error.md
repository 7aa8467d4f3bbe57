# `--overwrite never` and `if-newer` replaced files

Also: `if-newer-replaces-fresh-edit`.

**Found by** an independent test of restores, by a model.

**How it showed.** A file was replaced if the first look at it failed, or if its user saved it while the restore was busy with others.

**Cause.** The rule was applied only when planning, up to 4 GB ahead, and any error there meant that no file was in the way.

**Fix.** `DraftName::publish` looks again just before the rename, and applies the rule. Only `ENOENT` means absent there.

A save between that look and the rename was still lost, and this file said that Linux has no conditional rename. It has a swap. `if-newer` now swaps the two names with `RENAME_EXCHANGE`, judges the file that it
displaced, and swaps back if that is one to keep. If another save lands between the two swaps, both versions stay, and the file is named.

[Targets that can't swap](save-by-rename-is-replaced-on-share.md) and [files that are still open](write-to-replaced-file-is-lost.md) have their own fixes.

**Test.** `reading::keeping::a_file_that_was_missed_at_first_is_still_not_overwritten`, and `a_file_that_is_saved_after_the_last_look_is_not_overwritten`.
