# An undo on FUSE gave files the present time

**Found by** an independent test of `cairn serve`, by a model.

**How it showed.** On bindfs an undo was `done` with wrong mtimes, and its own undo then called the files changed.

**Cause.** It set only the mtime, and bindfs ignores such a call.

**Fix.** It sets the atime too.

**Test.** `on_fuse_tasks_ask_for_a_restart_and_an_undo_gives_times_back`.
