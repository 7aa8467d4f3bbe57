# `--end-after` expires a job whose file has a mistake

**Found** by an independent test of the operator's tools, by a model.

**How it showed.** After a typo in the file of jobs, every run failed, and `--end-after` expired all of the job's snapshots.

**Cause.** A run that can't read the file records no failure, so the job passes for stopped.

**Fix.** Such a run notes a failure of a job that stands for the file. The failure of a job without snapshots counts as a run of all the host's series. The next run that can read the file dismisses it.
A dismissed failure now counts too, or the jobs would be open to expiry between the mending of the file and their next turn.

A host that can't reach the cluster at all, or has lost its credential, can't be told from a dead one. Those are what `--end-after` is for.

A test of this fix by a model found two mistakes in the note by which a run knows that it has a failure to dismiss. Its folder was made open to all, and volumes' snapshots are later mounted there.
And a user who isn't root couldn't write it, so the failure stayed. The folder is now closed, and the cache stands in for it.

**Tests.** `the_cluster_hears_of_a_file_of_jobs_with_a_mistake_until_that_is_mended` and `a_series_has_not_stopped_while_it_runs_or_a_job_that_may_be_it_fails`.
