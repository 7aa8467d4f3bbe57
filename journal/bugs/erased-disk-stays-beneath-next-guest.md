# An erased disk stayed beneath the next guest's

Found by an independent test of the mirror, by a model.

**How it showed.** `erase` and `gc --purge` exited 0, and 72 of the 75 chunks that only `vm101` had stayed.

**Cause.** `vm102` was saved as layers over `vm101`, because their names differ only in digits. An erasure looked for patches, and not for layers.

**Fix.** A disk is layered only over its own series, so a new series shares just whole chunks. An erasure flattens each section that hides blocks of an erased chunk, and stores the rest of such a chunk anew. A chunk that a remaining disk shows in full is that disk's content, so guests of one template are left alone.

**Test.** `a_disk_that_was_saved_over_an_erased_one_keeps_none_of_its_blocks`.
