# A file that was edited and then moved was saved in no version

Scripts: `edited-then-moved-file-vanishes`. Found by an independent test of the host's known bugs, by a model.

**How it showed.** An editor replaced `drafts/report`, and it was then moved over `final/report`, which was saved
already. The snapshot had only the old `final/report`, with exit 0.

**Cause.** A file that was born during the backup never displaced a saved one, though it may be the next version of one
that the walk has missed.

**Fix.** Through the third sweep it does, which counts as a setback. A tree in which some file is replaced all the time
takes up to three more sweeps.

**Test.** The `no_change_at_any_step_loses_a_file_*` tests in `host/backup/src/tests/displacing.rs` make 21 kinds of
change at each of 11 steps, on ext4, XFS, Btrfs and a share.

Doing so in every sweep would make each busy server exit 3. So a file that dodges three sweeps, and is then edited and
moved over a saved one, is still missed.
