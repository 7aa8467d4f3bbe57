# `check --resume` went on from a check that had ended

**Found by** an independent test of `cairn check`, by a model.

**How it showed.** It exited 0 over a pack that had rotted since.

**Cause.** The note of progress was removed only after a clean end.

**Fix.** It is removed at every end, and at the start of a new check.

**Test.** `reading::stepping::a_check_that_came_to_its_end_is_not_resumed`.
