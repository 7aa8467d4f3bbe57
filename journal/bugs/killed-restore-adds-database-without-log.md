# A killed restore left a new database without its log

**Found by** an independent test of restores, by a model.

**How it showed.** Where the target had no such SQLite database, a restore added its files in the order of their names. A kill left a database that opened, and lacked its log's rows.

**Cause.** Only the target's files told what is a database, and the snapshot's log comes after it.

**Fix.** The thread that writes a file sees SQLite's header in its first bytes, and has the draft wait until the walk has passed the names of its logs. A log is never regrouped, so it has its name by then. A kill leaves a log without a database, which the next restore completes.
Holding back every file with whole pages was rejected, as too many have them. So was a look ahead in the listing, which would have crossed the walk, the planner and the comparison.

**Cost.** An encrypted database has no header, and is still added first.

**Test.** `a_database_that_the_target_lacks_gets_its_name_after_its_log`.
