# An orphaned undo overwrote the next restore

**Found by** an independent test of `cairn serve`, by a model.

**How it showed.** The server was killed during an undo, and started again. The next restore was `done`, and the old undo then overwrote its file.

**Cause.** Only the server's memory kept two tasks apart, and an undo ignored the end of its input.

**Fix.** Each worker holds a lock for its user, and waits for it. An undo stops between two files when it is cancelled.

**Test.** `the_worker_itself_holds_its_users_lock`.
