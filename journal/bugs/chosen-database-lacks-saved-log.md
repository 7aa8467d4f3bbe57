# A database that was chosen alone came back without its last rows

**How it showed.** `restore --path app/db` of a snapshot that had `app/db-wal` exited with 0, and the rows in the log were missing. So it was with
`--exclude '*-wal'`, `dump`, and a customer's restore or download of that file.

**Cause.** A restore knew a database only by the target's files. Nothing asked what the snapshot had beside a chosen path.

**Fix.** One function asks the snapshot whether a file has a `-wal` or `-journal` beside it that begins with SQLite's header. The database's own header
isn't asked for, since an encrypted one has none. A log that can't be read counts. `--path` and a customer's choice then include the log, and a download becomes an archive.
A customer's logs are added before their rights are judged, or choosing one's own file would fetch another user's. Where the log can't come, with a pattern or in `dump`, it is named and the exit code isn't 0.

**Tests.** `a_chosen_database_comes_with_its_saved_log_or_that_is_named`, and `a_customer_who_chooses_only_a_database_gets_its_saved_log_if_they_may_read_it`.
