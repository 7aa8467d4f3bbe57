# A rollback silently kept all that lay beside a new marker

**How it showed.** An independent test of a month of operation, by a model, found this. A hacked site had gained a `CACHEDIR.TAG`, and `--delete` left its web shells without a word.

**Cause.** What a backup would leave out now is spared, and that made no remark.

**Fix.** Each folder that is spared for a marker which the snapshot lacks is named, also by a dry run.

**Test.** `a_folder_that_is_spared_for_a_new_marker_is_named`, in `crates/cairn/tests/cluster/reading/sparing.rs`.
