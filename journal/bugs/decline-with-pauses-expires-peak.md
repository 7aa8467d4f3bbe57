# A folder that shrank with pauses lost its fullest snapshot

Found by an independent test, by a model.

**How it showed.** The snapshot that was held for the loss lacked the first tenth of what went.

**Cause.** A peak was kept only once the fall looked like a decline: after three steps of 3%, two falls in a row, or a half. Until then the rules could expire it.

**Fix.** [A peak is kept from the first fall](../keeping-peaks.md), and those three tests are gone.

**Test.** `a_part_that_shrinks_with_pauses_keeps_its_very_peak` and `however_a_part_shrinks_it_keeps_as_much_as_it_had_in_the_last_90_days`.
