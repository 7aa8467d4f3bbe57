# A backup lacked a database or its log, and exited with 0

**How it showed.** A review of the code, by a model, found two ways. After a killed swap that set nothing aside, a backup saved the placeholder as any other symlink. And a database that was named alone, through a symlink or
in a volume's snapshot, was saved without its log.

**Cause.** Backups didn't know placeholders. A file that is reached in those ways comes without the folder that has its logs.

**Fix.** Both are flaws. A log that is excluded, or named too, makes none.

**Cost.** A job that names a busy database in such a way exits with 3 until it names the folder. For a volume's snapshot the live folder is asked, so a log that has gone since the snapshot was made is missed.

**Tests.** `each_backup_that_finds_a_placeholder_is_flawed` and `a_database_that_is_named_through_a_symlink_is_flawed_without_its_log`, in `crates/cairn/tests/cluster/reading/databases.rs`,
and `a_database_that_is_read_alone_from_a_snapshot_is_flawed_without_its_log`, in `crates/host/backup/src/tests/volumes.rs`.
