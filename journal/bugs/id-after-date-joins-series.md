# An account number after a date joined series

Found by an independent test of restores and retention, by a model. `2027-01-06-1001.tar` and `2027-01-06-1002.tar` shared a series, and one
expired the other.

**Cause.** Any four or six digits after a date that could be a time of day were forgiven as one.

**First fix.** Bare digits counted as a time only if they were that of the run. Two numbers that both spelt the minutes in which they were saved still joined. So did the folders of three days
that were saved one after another, of which `--keep-daily 7` then kept only the last (`dated-folders-expire-each-other`).

**Fix.** No date is forgiven any more: [a job is its name](../a-job-is-its-name.md), and without one it is its exact paths.

**Cost.** A job whose paths hold a date needs a name, and each path that leaves it is a loss.

**Test.** `jobs_that_differ_in_any_word_keep_their_own_series` and `a_path_that_leaves_a_job_is_a_loss_whatever_takes_its_place` in `host/series/src/tests/`.
