# A named database lost its rows if it was closed between two calls

**How it showed.** An independent test of backups, by a model, found this by holding one call. The backup saw the main file unchanged, the program closed the database, and the backup then found no log. It kept the old main file, with exit 0.

**Cause.** The logs were looked for after the main file's status had been taken, and nothing followed if there were none.

**Fix.** The status is then taken again, and a database that has changed is read together with its logs.

**Cost.** It takes one more call for each named file that has the size of a database.

**Test.** `a_named_database_keeps_its_rows_if_its_log_goes_just_before_it_is_looked_for`, in `crates/cairn/tests/cluster/reading/databases.rs`.
