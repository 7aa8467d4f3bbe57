# The recipe for PostgreSQL stalled a customer's readers

**Found by** an independent test, by a model.

**How it showed.** A `SELECT` waited 64 s behind a `TRUNCATE`, which waited for the job.

**Cause.** `pg_dump` waited up to 30 minutes for one lock, and held its others meanwhile.

**Fix.** A watcher stops the dump once anyone has waited for it for five seconds, and `pg_dump` waits 30 seconds at most. The `SELECT` then waited 4 s.

**Test.** `the_job_gives_way_to_a_session_that_waits_for_it`.
