# An undo point was dropped as its restore ended

**Found by** an independent test of `cairn serve`, by a model.

**How it showed.** While other accounts held much of the undo space, a restore overwrote files, and ended as `done` with no undo point. Another had a point that no undo could use, for a path of over 4,096 bytes.

**Cause.** The account with the most makes room, even with its newest point. Long paths were looked at only if they existed.

**Fix.** A point may be only as large as the share that the account would keep, and may name no such path. Otherwise the restore fails before it changes anything. [No point makes room for another](sixth-restore-drops-first-undo.md) any more.

**Test.** `a_restore_is_refused_if_its_undo_point_would_be_dropped_or_of_no_use`.
