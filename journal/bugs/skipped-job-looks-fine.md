# A job that never started looked fine

Also: `full-log-skips-jobs`, `full-tmp-breaks-commands`, `short-jobs-time-out`.

**Found by** an independent test of the file of jobs, by a model.

**How it showed.** A job whose turn came outside its hours was in no report. A full log ended the run after its first job, and a full `/tmp` failed commands at their first `echo`. Many short jobs never extended the unit's timeout.

**Cause.** Only a job that had started told the cluster, an error in printing left the loop, messages went to a scratch file, and progress was reported only after a minute within one job.

**Fix.** Each job that isn't started is noted as failed, unless a person at a terminal sees that. Printing fails at the end. Messages lie in memory. Each job's start counts as progress.

**Test.** `jobs::endings::the_cluster_hears_of_a_job_that_was_not_started`, and `full_disks_for_the_log_and_for_scratch_files_stop_no_job_and_systemd_hears_of_each`.

**Cost.** What a command prints on standard error takes memory until it ends.
