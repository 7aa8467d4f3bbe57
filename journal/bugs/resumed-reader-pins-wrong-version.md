# A resumed reader pinned the wrong version

Found by an independent test of the promises under load, by a model.

**How it showed.** An erasure fell within its pause, and a later purge took its listings.

**Cause.** It pinned again by the snapshot's id.

**Fix.** It compares the records, and pins the former version if they differ.

**Test.** `an_evicted_restore_pins_the_version_that_it_opened`.
