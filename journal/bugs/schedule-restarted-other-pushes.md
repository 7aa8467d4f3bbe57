# A change to one mirror's schedule restarted the others' pushes

Found by an independent test, by a model.

**Cause.** The leader followed all schedules in one future, and dropped it at any change.

**Fix.** Each schedule has its own task, which ends only when that schedule changes.

**Test.** `a_scheduled_push_goes_on_when_another_mirrors_schedule_changes`.
