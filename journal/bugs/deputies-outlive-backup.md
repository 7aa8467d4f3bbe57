# A backup of a FUSE mount can leave orphans

Scripts: `deputies-outlive-backup`. Found by an independent test of backups from FUSE, by a model.

**How it shows.** One to six of 40 sound backups leave a process, which dies at once. Where the first process reaps nothing, as in some containers, zombies pile up.

**Cause,** by reading. A [deputy](mute-fuse-server-keeps-backup-alive.md) is reaped when its thread ends, and `main` may return before that.

**Fix.** The deputies are listed, and `leave_calls_behind` ends and reaps all that aren't at work. It keeps the list's lock, so no thread starts another, or makes a call itself that could hold up the exit.

**Test.** `apart::a_process_that_exits_leaves_no_idle_deputy`.
