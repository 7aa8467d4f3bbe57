# A restore puts an old write-ahead log beside a database that it leaves

**Found by** an independent test of restores, by a model.

**How it showed.** A program had an SQLite database open, so the restore left it and exited 1. It did restore the snapshot's `-wal` file. SQLite applied that, and later rows were lost.

**Cause.** Since [a file that is open for writing is left](write-to-replaced-file-is-lost.md), a restore can give only some of the files that belong together. It can't know which those are.

Two more forms, found by a model, exit 0 and need no open file. `--overwrite never` put an old log beside a closed database, which lost its later row. A plain restore left a killed program's log, and the restored database had none of its three rows.

**Fix.** For SQLite it can know, by the header. [A database and its logs are one file](../accountable-restores.md#sqlite), in a restore, in `--delete` and in an undo.

**Test.** The two tests of databases in `reading::accounting`, its seeded test, and `serve::undoing::a_database_and_its_log_are_restored_and_put_back_only_together`.
