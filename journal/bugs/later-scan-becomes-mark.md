# A backup took another job's later scan for its own mark

**Found by** an independent test of the sources of changes, by a model. No release had it.

**How it showed.** A backup was paused just after the journal had answered. A file changed, and another job scanned the volume. After a gap in the journal, the first job's next backups
missed that change, and exited 0.

**Cause.** The token got the latest scan as it was after the answer. That scan had seen a change which the backup wasn't told of.

**Fix.** The latest scan is noted before the journal is asked, as it already was before a volume's snapshot.

**Test.** `a_scan_that_follows_the_journals_answer_is_no_mark_of_that_backup`, in `dev/judge/tests/judge/faults.rs`.
