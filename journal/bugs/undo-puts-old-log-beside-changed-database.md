# An undo parted a database from its log

**How it showed.** An independent test of the console, by a model, found this. An order that was saved during an undo left the database as it was, but the old log came back and corrupted it. In `full-disk-undo-parts-database-from-its-log`, the database came back and the log didn't fit.

**Cause.** The parts were judged together only while planning, and then put back one by one.

**Fix.** The undo drafts all parts, judges them again, and changes them with [the restore's own swap](../swapping-databases.md).

**Cost.** It needs room for all the parts of a database at once, beside the old ones.

**Test.** `crates/cairn/tests/cluster/serve/databases_undone.rs`.
