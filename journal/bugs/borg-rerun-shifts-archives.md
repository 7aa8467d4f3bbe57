# The guide's import scripts saved wrong archives, or none

Also: `second-import-does-nothing`.

**Found by** an independent test of the file of jobs, by a model.

**How it showed.** Run again after a failure, borg's script saved archives under the next one's date. Run for a second job, either did nothing. Both exited 0.

**Cause.** The last mount was left, and was taken for the next. The file `imported` listed ids without their job.

**Fix.** Each run mounts on a new folder, and unmounts when it ends. The file lists the job too. An empty list is a failure.

**Test.** `migrating`, which now begins with a run that is refused, and imports a second job.
