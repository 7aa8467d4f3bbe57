# Where the target ignores case, `--delete` removes what is excluded

Scripts: `delete-ignores-excludes-case`. Found by an independent test of the fixes to restores and retention, by a model.

**How it showed.** On `lowntfs-3g -o ignore_case`, `restore --delete --exclude Uploads` deleted that folder, and two that the backup had left out, with exit 0.

**Cause.** `Pruner::remove_strangers` matches patterns, gaps and flawed paths by their bytes, and the target lists names in lower case.

**Fix.** Each folder is asked for one of its names in another spelling. Where it answers, and below, the patterns and paths are also
compared without case (`restore/caseless.rs`). That costs one `stat` for each folder. Spellings that differ in more than case, such as
Unicode's composed and decomposed letters, are still two names to a pattern.

**Test.** `what_was_left_out_or_is_excluded_is_spared_in_any_spelling_only_where_case_is_ignored`, and
`patterns_without_case_match_the_small_letters_of_what_they_matched`.
