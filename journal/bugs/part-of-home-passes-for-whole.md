# A backup of a part of the home passed for the whole

**Found by** an independent test of `cairn serve`, by a model.

**How it showed.** An hourly backup of the mail was the newest restore point, with no mark. A restore of the whole home from it was `done`.

**Cause.** Nothing compared what was asked for with what the backup covered.

**Fix.** `Lacks` works out from the record all that a snapshot lacks of a path. Such a point is `incomplete`, and so is the restore.

**Test.** `a_restore_is_done_only_if_all_that_was_asked_for_is_so`.
