# `after` took an incomplete snapshot for a whole one

Scripts: `after-hears-saved-though-dump-failed`. Found by an independent test, by a model.

**How it showed.** One of a spool's dumps failed. `after` heard `saved`, and cleared the spool.

**Cause.** `CAIRN_RESULT` only said whether there was a snapshot.

**Fix.** It is `incomplete` whenever the job's result is.

**Test.** `an_empty_dump_is_no_success_and_after_hears_of_it`.
