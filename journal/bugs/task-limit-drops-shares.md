# Under a tight limit on tasks, whole shares are left out

Open. Scripts: `task-limit-drops-shares`. Found by an independent test of backups from FUSE, by a model.

**How it shows.** With a limit of five or seven tasks, shares are named as unreadable, with exit 3. With eight or more none was.

**Cause,** by reading. Optional threads take every spare task, the probe's `fork` fails, and that is passed on as the mount's error.

**Fix.** None was tried yet. A task could be kept in reserve for the probe.
