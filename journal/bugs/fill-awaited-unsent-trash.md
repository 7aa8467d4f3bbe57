# A fill waited for trash that was never pushed

Found by an independent test, by a model.

**How it showed.** After an erasure and a recovery, a fill from a complete mirror said that snapshots weren't found, and didn't end.

**Cause.** The hold `lost-ledger` names the trash too, and a fill waits for all that it names. A push copied the hold, and rightly sent no trash.

**Fix.** The mirror's copy of that hold leaves out the trash that the mirror lacks.

**Test.** `a_fill_does_not_wait_for_trash_that_was_under_a_recoverys_hold_and_never_pushed`.
