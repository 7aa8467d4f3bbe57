# An incomplete undo dropped the later edits

**Found by** an independent test of `cairn serve`, by a model.

**How it showed.** An undo ended `incomplete`. Its own point, the only copy of the edits since the restore, was deleted as it ended.

**Cause.** The two points didn't fit together, and the undo's own counted as the older.

**Fix.** [No point makes room for another](sixth-restore-drops-first-undo.md), so an undo whose point doesn't fit is refused before it writes.

**Test.** `no_undo_point_makes_room_for_another` and `accounts_that_flood_the_undo_space_leave_some_for_the_next`.
