# Failed runs erased what a job needs

**Found by** an independent test of jobs, by a model.

**How it showed.** After ten runs that failed at once, the job before it took its time for a spot check, and it lost its snapshot on the first night back.

**Cause.** A failed run counted as a run that took no time.

**Fix.** It counts as a missed night, for four weeks.

**Test.** `nights_on_which_a_later_job_failed_count_as_missed`.
