# A database and its log were parted without a word

**Found by** an independent test, by a model, and the last by reading the code. No release had any of them.

| How it showed | Cause | Fix |
|---|---|---|
| `if-newer` exited 0 without a newer log | A reader had touched the `-shm`, so all parts stayed, with only a remark | A saved log that is left out beside the snapshot's own database is a failure |
| A customer restored only `app.db`, and the task was `done` though its log had gone | The undo point held the log, so nothing was said | The task names a log that went and wasn't chosen |
| An undo put a log back beside an empty database, and ended as `done` | The program had made the file anew, and it had no header yet | The point's records also show what is a database. The refusal names the part to move away |

**Test.** `reading::accounting::a_newer_log_is_restored_or_reported_if_its_database_is_the_snapshots`, and in `serve::undoing`, `a_customer_who_chooses_only_a_database_is_told_that_its_log_has_gone` and `a_database_and_its_log_are_restored_and_put_back_only_together`.
