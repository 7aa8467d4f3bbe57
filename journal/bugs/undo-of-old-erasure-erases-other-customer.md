# The undo of a purged erasure took another customer out

**Found** by an independent test of erasures and the mirror, by a model.

**How it showed.** One customer was erased and collected. A second was erased by mistake, and that was undone. `--list` then offered the first erasure, and its undo exited with 0, brought nothing back, and took the second customer out again.

**Cause.** Where a record's former version was gone, `History::traced` bridged to the latest kept version with a lower revision. An undo is a later revision than the version that it replaces, so that order says nothing of which has more.

**Fix.** The trees decide. A bridge leads only to a version that lacks nothing and has more, and every undo compares the two trees before it commits.

**Cost.** An undo reads the listings that the two versions don't share.

**Tests.** `a_purged_erasure_is_not_offered_again_after_another_was_undone`, and the random histories of `erasing/model.rs`.
