# The recheck gave up a whole file for a half-written one

Found by an independent test of a host's backups, by a model.

**How it showed.** During `mv dump dump.old; pg_dump >dump; rm dump.old`, a backup that had saved the old dump exited 0 with only half of
the new one.

**Cause.** The old file kept its home under the name that it had lost, so `dump.old` was passed over as saved. The recheck then gave that
home to the new file, and no later look compared it again.

**Fix.** A file whose name leads elsewhere has no home, and is saved wherever it is met. After the search that follows a recheck, one more
look reads the files that displaced a saved version, if they have been written to since. It visits only the folders above those. Another
full recheck would never settle where a status file is replaced all the time.

**Test.** `rechecking::a_whole_version_is_not_traded_for_one_that_is_half_written`.
