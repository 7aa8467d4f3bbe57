# One snapshot that was dated ahead took the daily floor from several days

**Found** by an independent test, by a model, before the floor was released.

**How it showed.** The leader's clock was three days ahead for one backup. Once that date had come, `forget --policy` expired the first snapshots of those three days.

**Cause.** The floor left out every snapshot that was dated before a predecessor. When the wrong date was no longer in the future, it made the right ones after it look wrong.

**Fix.** The floor no longer guesses which of two dates is wrong. Each stretch of snapshots with one day's date keeps its first, so a jump of the clock keeps up to two more for a week.

**Test.** `no_date_of_one_more_snapshot_costs_a_day_its_first`.
