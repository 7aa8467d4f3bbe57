# A placeholder that the record had no room to name replaced a database

**How it showed.** An independent test of restores, by a model, found this. A backup met the placeholder of a killed restore, and 500 unreadable files. A restore of that snapshot replaced the live database with the symlink, with exit 0.

**Cause.** Only torn files were named before unreadable ones.

**Fix.** So is every copy whose bytes are no use: a torn file, a placeholder, and a database without its log.

**Test.** `bad_copies_are_named_before_any_number_of_unreadable_ones`, in `crates/host/jobs/src/watcher.rs`.
