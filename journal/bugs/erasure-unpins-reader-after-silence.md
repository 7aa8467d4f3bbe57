# An erasure unpinned a reader that fell silent

Found by an independent test of the mirror, by a model.

**How it showed.** A mount that was paused for two leases later gave I/O errors for other customers' files.

**Cause.** The longer lease went by the snapshot's id, which is still listed.

**Fix.** It goes by the version that the reader pins.

**Test.** `a_reader_of_an_erased_version_keeps_its_pin_through_a_silence_that_evicts_a_backup`.
