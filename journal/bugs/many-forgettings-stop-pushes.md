# Over 131,072 forgettings between two pushes stopped the mirror

Found by a reading of the code, by a model.

**How it showed.** In a test of the state machine, the push's guard named a snapshot that the cluster had had, so each push would have asked for `--anew`.

**Cause.** The ledger remembers only so many forgotten snapshots.

**Fix.** Once that list is full, a ledger that has recorded the mirror's newest push counts as having had all its snapshots. A successor still can't know, and refuses.

**Test.** `fourth::a_push_is_not_refused_because_more_was_forgotten_than_the_ledger_remembers`.
