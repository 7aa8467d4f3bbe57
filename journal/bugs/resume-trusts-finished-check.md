# `check --resume` went on from a check that had ended

**Found by** an independent test of `cairn check`, by a model.

**How it showed.** It exited 0 over a pack that had rotted since.

**Cause.** The note of progress was removed only after a clean end.

**Fix.** It is removed at every end, and at the start of a new check.

**Test.** `reading::stepping::a_check_that_came_to_its_end_is_not_resumed`.

The script's set-up failed in many runs, because `check` didn't name the snapshot whose pack it had damaged. When the damaged block held only the
pack's header, every chunk could still be read: in both such runs of eleven, the snapshot restored byte for byte. That was
[another bug](check-passes-trees-in-lost-pack.md), in which `check` passes what is only in a lost pack.
