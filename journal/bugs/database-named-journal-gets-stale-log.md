# A database that was named like a log kept a later log

**How it showed.** An independent test of restores, by a model, found this. It is also known as `database-named-like-log-is-corrupted`. A restore replaced `work-journal`, left `work-journal-wal`, and exited 0. SQLite then applied that log.

**Cause.** The suffix alone made the database a log of `work`.

**Fix.** A name is a database if it has SQLite's header, or if a log of that name has a log's header. One function decides that for restores, deletion, putting back and the undo.

**Test.** `a_database_that_is_named_like_a_log_keeps_no_later_log`, in `crates/cairn/tests/cluster/reading/databases.rs`.
