# A merge of ledgers forgot which rejected packs a lock keeps

Found by a reading of the code, by a model.

**How it showed.** In a test of the state machine, a successor no longer kept a pack that the other ledger had rejected under a lock.

**Cause.** `inherit_fourth` wasn't extended when the field was added.

**Fix.** It is merged, and the function names every field, so a new one doesn't compile without a decision.

**Test.** `fourth::a_merge_keeps_a_rejected_pack_for_as_long_as_the_other_side_would_have`.
