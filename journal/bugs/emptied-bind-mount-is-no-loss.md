# What a passing mount covered was no loss

Scripts: `emptied-bind-mount-is-no-loss`. Found by an independent test of restores, jobs and losses, by a model.

**How it showed.** A bind mount with the only saved copy became empty. No backup warned, and the last copy expired.

**Cause.** An empty view passes for a second copy of its origin, and a part that was passing on either night was
excused.

**Fix.** Only a part that was passing on the earlier night is excused. Records below level 3 don't say that, and keep
the old rule.

**Test.** `what_a_lasting_part_had_is_missed_whatever_is_mounted_there_now`.
