# A recovery during a fill advised to forget snapshots that hadn't come yet

Found by an independent test of the mirror, by a model.

**How it showed.** `cairn recover` called them damaged, and said to mend or forget them.

**Cause.** Only the ledger knew of the fill.

**Fix.** Its advice now says to run a fill that was under way first. **The false alarm is open.** It still lists them as damaged, since only the mirror can tell which of them it has whole.

**Test.** `a_ledger_that_is_lost_during_a_fill_loses_neither_the_new_backups_nor_the_fill`.
