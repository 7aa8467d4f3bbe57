# A live file that changed ahead of its reader passed

**Found** by an independent test of the check of live mounts, by a model.

**How it showed.** A job with `snapshot = true` had a live mount's log open, and a program wrote to a part that was yet to be read. The job exited 0, with an old table and a new log.

**Cause.** The check took the ctime from when the file was opened, and the file wasn't torn.

**Fix.** A file whose status has changed by the end of its reading flags its mount. That costs nothing.

**Test.** `a_live_file_that_changes_ahead_of_its_reader_flags_its_mount`.
