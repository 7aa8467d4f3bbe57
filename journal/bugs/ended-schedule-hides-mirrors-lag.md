# The status hid what a mirror lacked

This is also `first-push-hides-undelete-from-status`.

**Found** by an independent test of the mirror, by a model.

**How it showed.** After `mirror schedule --off` the status and the metrics showed no lag at all. And a snapshot that was undeleted during a second mirror's first push counted as one that the mirror had.

**Cause.** The end of the last schedule cleared the mirror's address. A push pruned the list of undeleted snapshots by the mirrors that had had a push.

**Fix.** From level 8, the mirror stays until `mirror forget`, and nothing is pruned while a scheduled mirror has had no push.

**Cost.** A mirror that is given up must be forgotten, or its alert fires after two days.

**Tests.** `a_mirror_is_still_watched_when_its_schedule_has_ended` and `an_undelete_is_remembered_until_every_scheduled_mirror_has_had_a_later_push`.
