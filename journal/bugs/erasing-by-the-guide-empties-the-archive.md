# A shorter delay emptied an archive unasked

This is also `schedule-undoes-longer-delay`, `schedule-undoes-longer-delay-of-push`, `changing-delay-resets-schedule` and `ending-one-schedule-ends-a-new-one`.

**Found** by an independent test of the mirror, by a model.

**How it showed.** The guide to erasures advised `--purge --delay 0s`, which dropped the archived snapshots of every host without a word. A delay that was lengthened by a push lasted only until the next scheduled one.
`mirror schedule` reset the options that it wasn't given, and `--off` could end a schedule that had just been set for another mirror.

**Cause.** A push took any delay that it was given, and the schedule gave its own. The command sent whole values where it meant to change one.

**Fix.** [A mirror has one delay](../one-delay-for-each-mirror.md). A push that shortens it names what would go and needs `--yes`, and one that finds it lengthened before its commit starts again. `schedule` carries over what it isn't given, and `--off` names its mirror.

**Tests.** Those of `mirror/delays.rs`, and `a_mirror_has_one_delay_which_no_schedule_or_push_shortens`.
