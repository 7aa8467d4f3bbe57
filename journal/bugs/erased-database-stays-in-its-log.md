# An erased database left its rows in its log

**How it showed.** An independent test of backups and restores, by a model, found it. `erase --path shop.db` exited with 0, and the snapshot still had `shop.db-wal`, which the backup had added by itself.

**Cause.** An erasure knew nothing of logs.

**Fix.** A log beside an erased file is named, and the exit code is 3, also in a later run while the erasure is pending. The log isn't taken unasked, since an undo and the mirrors find an erasure by its paths.
That costs a few lookups in each snapshot for each path that is a file.

**Test.** `the_log_of_an_erased_database_is_named_until_it_is_erased_too`.
