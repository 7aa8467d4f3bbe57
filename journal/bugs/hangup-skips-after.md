# `after` didn't run, or ran too soon

Also: `dump-outlives-job`, `silent-share-keeps-service-stopped`, `two-runs-share-hooks`.

**Found by** an independent test of the file of jobs, by a model.

**How it showed.** SIGHUP skipped `after`. So did a list of paths on a silent share. A silent dump outlived its job. With two runs at once, the first one's `after` cleared the export that the second was reading, and that exited 0.

**Cause.** SIGHUP had its default action. Lists were read on the thread that hears signals. Only the thread that was stuck reading a dump could end it. Nothing kept two runs apart.

**Fix.** SIGHUP stops a backup as SIGTERM does, except under `nohup`. Lists and the plan of snapshots are read on another thread. The job ends its command from outside, and waits for that. A job with commands takes a lock.

**Test.** `jobs::endings`.
