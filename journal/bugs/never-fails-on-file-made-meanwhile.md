# `--overwrite never` failed on a file that was made meanwhile

**How it showed.** An independent test, by a model, made a missing file anew during a restore. The restore exited 1, and
left the old version beside it as a twin.

**Cause.** A name that wasn't in the folder's first listing was taken for another spelling of a restored one.

**Fix.** If the folder lists that very spelling now, `never` and `if-newer` judge the file like any other.

**Test.** `a_file_that_is_made_after_its_folder_was_listed_is_judged_like_an_old_one`, in
`crates/host/restore/src/tests/harm.rs`.
