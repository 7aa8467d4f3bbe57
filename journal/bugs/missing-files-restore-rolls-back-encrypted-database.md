# A restore of missing files rolled an encrypted database back

**How it showed.** An independent test of restores, by a model, found this. `--overwrite never` put the saved `-wal` beside a closed, newer database of SQLCipher, and its later rows were lost.

**Cause.** A database was known only by the headers of the target's files, and a closed, encrypted one has none.

**Fix.** An existing file that is a whole number of pages long waits until the names of its logs have passed. It is a database if the restore brings a log with a log's header. An undo point holds such a file along with its log.

**Cost.** A dry run has no draft to read, so it takes any file with such a name for a log if it isn't empty. Small files of whole pages that are replaced aren't regrouped by pack.

**Test.** `an_encrypted_database_that_stays_gets_no_old_log`, in `crates/cairn/tests/cluster/reading/databases.rs`.
