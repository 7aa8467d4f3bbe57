# A file that was edited and then moved was saved in no version

Scripts: `edited-then-moved-file-vanishes`. Found by an independent test of the host's known bugs, by a model.

**How it showed.** An editor replaced `drafts/report`, and it was then moved over `final/report`, which was saved
already. The snapshot had only the old `final/report`, with exit 0.

**Cause.** A file that was born during the backup never displaced a saved one, though it may be the next version of one
that the walk has missed.

**The first fix** let it do so through the third sweep, so a file that dodged three was still missed.

**Fix.** New versions are read by [the recheck](../recheck.md), which comes after the search, however long that takes.

**Test.** `rechecking::a_file_that_dodges_many_looks_and_is_then_edited_and_moved_over_a_saved_one_is_saved`. The `no_change_at_any_step_loses_a_file_*` tests in
`displacing.rs` make 24 kinds of change at each of 11 steps, on ext4, XFS, Btrfs and a share.
