# An undo took back a later erasure

Found by an independent test of the mirror, by a model.

**How it showed.** Two paths were erased, and then one of them again. The undo of the first erasure brought both back.

**Cause.** The second changed nothing, so it left no record.

**Fix.** An erasure is recorded wherever a version that an undo can reach has its path.

**Test.** `an_undo_does_not_take_back_a_later_erasure_of_one_of_its_paths`.
