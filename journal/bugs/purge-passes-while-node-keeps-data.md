# A purge passed while a node kept the data

Found by an independent test of the known bugs, by a model.

**How it showed.** One node was down, and had all its shards. The purge exited 0.

**Cause.** That was only a notice.

**Fix.** A purge exits 3 while a storage node is down or has not swept.

**Test.** `an_undo_that_was_never_committed_can_be_mended_after_a_recovery_has_found_it`.
