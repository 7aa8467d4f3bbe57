# A busy SQLite database was saved corrupt

This covers `busy-sqlite-is-saved-corrupt` and `checkpoint-between-sqlite-and-its-log`.

**How it showed.** In an independent test of backups, by a model, a program opened and closed its database as a web site does. Of about 500 backups that exited 0, 11 restored a corrupt database.
With a checkpoint placed between the reading of `shop.db` and of `shop.db-wal`, the restored database silently lacked 100 rows from before the backup.

**Cause.** Each file was shown to have held still, but not the two together. A log that had gone by its turn counted as an ordinary removed file, and a later look could read the main file again and keep the older log.

**Fix.** `walk/src/databases.rs` [reads them again together](../saving-sqlite.md), and flags the database if that never succeeds. A change of the `-shm` file, which SQLite makes anew, is then no flaw.

**Cost.** A database that changes during a backup is read up to 25 more times, or twice if it is large.

**Tests.** `backup/src/tests/databases.rs`.
