# A missed write hid that a copy was torn

**How it showed.** An independent test of restores, by a model, found this. A spot check found a missed write in a large file whose program went on writing. The copy was torn, and a restore in place replaced the sound file with it, with exit 0.

**Cause.** A reading gave one flaw, and preferred the miss. That kind concerns only the earlier snapshots, so it holds no restore back.

**Fix.** Both are reported, and the record keeps the copy's own flaw.

**Test.** `a_miss_does_not_hide_that_the_copy_is_torn`, in `crates/host/backup/src/tests/unchanged.rs`.
