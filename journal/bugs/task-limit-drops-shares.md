# Under a tight limit on tasks, whole shares are left out

Scripts: `task-limit-drops-shares`. Found by an independent test of backups from FUSE, by a model.

**How it shows.** With a limit of five or seven tasks, shares are named as unreadable, with exit 3. With eight or more none was.

**Cause,** by reading. Optional threads take every spare task, the probe's `fork` fails, and that is passed on as the mount's error.

**Fix.** With fewer than 128 tasks to spare, each pass probes the shares that it is to enter before its threads start. If no task is left at a share's turn, its last answer counts.

**It came back,** in a quarter or more of the backups with five tasks on one core. The runtime starts a thread for blocking work whenever none is idle, and those never end. So a short overlap at a backup's start
took the last task before the shares were probed. Under a tight limit, a backup now has two fewer of those threads than it has tasks to spare, but at least two.

**`cairn run` had it too,** with exactly five tasks: the supervisor, the worker's three threads and the launcher took them all. The launcher now starts only if it leaves a task over.

**Not chosen.** A task in reserve: any thread that starts between its release and the `fork` takes it. Entering unasked: a silent share would hang the backup.

**Limits.** Under such a limit, a silent share below a marker costs 15 s. One that falls silent after its probe may be entered, like one that falls silent later. An automounted share isn't asked ahead.

**Test.** `client_limits::a_backup_whose_threads_take_every_task_still_saves_each_share`, `a_run_keeps_its_last_task_for_the_probe_of_a_share`, and `runtime::a_burst_of_blocking_work_leaves_a_backup_tasks_to_spare`.
