# The watcher of the recipe for MariaDB ended when it couldn't connect

**Found by** an independent test, by a model.

**How it showed.** Writers that queued behind the job used up `max_connections`, and waited 44 s instead of 5.

**Cause.** The watcher's query failed, and `set -e` ended it before it had stopped the backup.

**Fix.** No answer counts as a wait.

**Test.** The job has replaced the recipe, and `a_server_with_too_few_connections_left_fails_the_job_and_is_left_unlocked` tests that.
