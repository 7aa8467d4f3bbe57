# A hidden folder in MariaDB's data folder made backups that don't unpack

**Found by** the test of a way back that kept its files in a hidden folder.

**How it showed.** With an empty `.cache` in the data folder the job exited 0, and `mbstream` stopped at `invalid filename .cache/db.opt`.

**Cause.** `mariadb-backup` takes each folder for a database, and `mbstream` refuses a path that begins with a dot. `--databases-exclude` doesn't help, and the server's `ignore_db_dirs` does.

**Fix.** The job fails if the server lists such a database, and the manual gives the remedy. That includes folders that would have done no harm, such as an `.ssh` with files in it.

**Test.** `a_hidden_folder_that_would_stop_the_unpacking_fails_the_job_until_the_server_ignores_it`.
