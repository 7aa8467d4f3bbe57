# A backup of a FUSE mount can leave orphans

Open. Scripts: `deputies-outlive-backup`. Found by an independent test of backups from FUSE, by a model.

**How it shows.** One to six of 40 sound backups leave a process, which dies at once. Where the first process reaps nothing, as in some containers, zombies pile up.

**Cause,** by reading. A [deputy](mute-fuse-server-keeps-backup-alive.md) is reaped when its thread ends, and `main` may return before that.

**Fix.** None was tried yet. `leave_calls_behind` could dismiss and reap the idle ones. We kept the deputies, since without them a frozen server keeps the backup alive.
