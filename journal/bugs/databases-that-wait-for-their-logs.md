# Restoring a database together with its logs had five faults

**Found by** an independent test, by a model, and the last by reading the code. No release had the first four.

| How it showed | Cause | Fix |
|---|---|---|
| An undo put a log back without its database, and ended as `done` | The point didn't hold a database that the restore hadn't changed | It holds every part with data, and a missing one returns with the others |
| A second run with `--overwrite never` exited 0 without the log that the first had yet to add | It took the first run's database for live data | It compares the parts that are there, and adds the rest |
| The names of a hard-linked database came back as separate files | The first name was still a draft when the others were linked | They are linked to the draft |
| A rollback of many databases filled the disk | All drafts waited for their folder's end | Each waits only for its own logs |
| A kill left a restored database beside the old log | The database was renamed first | The old logs leave first, also in an undo |

[The design](../accountable-restores.md#sqlite) has the reasons.

**Test.** The tests of databases in `reading::accounting`, and `serve::undoing::a_database_and_its_log_are_restored_and_put_back_only_together`.
