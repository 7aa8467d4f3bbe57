# A job whose `after` failed counted as two runs

**Found by** an independent test of jobs and recipes, by a model.

**How it showed.** `job window` had one complete and one failed run, and `job list` gave the last run no size and no snapshot.

**Cause.** The commit notes one run, and a later failure notes another. Nothing said that they belong together.

**Fix.** From level 6 the host says so. The failure takes the figures of the entry before it, and reports show the two as one failed run with a snapshot. The ledger keeps both, since the success shows that the job hasn't stopped.

**Still so.** If the backup has failed too, each failure counts.

**Test.** `jobs::endings::a_job_whose_after_fails_is_neither_saved_again_nor_called_sound`.
