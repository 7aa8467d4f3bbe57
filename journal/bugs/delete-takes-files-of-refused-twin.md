# `--delete` took the files of a folder that it refused

**Found by** an independent test of the new code before its release, by a model.

**How it showed.** Two saved folders had been merged behind a symlink. The restore refused one, and deleted its files from the other.

**Cause.** The pruner didn't know of the clash.

**Fix.** Nothing is deleted in the other half of a clash.

**Test.** `nothing_is_deleted_from_a_folder_that_a_refused_one_was_merged_into`.
