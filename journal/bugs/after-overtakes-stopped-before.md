# `after` ran while a stopped `before` was still ending

Scripts: `after-overtakes-stopped-before`. Found by an independent test of the file of jobs, by a model.

**How it showed.** A run got SIGTERM while `before` was stopping a service. `after` started the service at once, and what was left of `before` then stopped it.

**Cause.** The job waited only for a command that it still held, and only for its shell. Dropping `before` let go of it.

**Fix.** `after` and `after_snapshot` wait for the guard of every command that failed or was stopped. A guard ends by killing its process group. That costs five seconds,
since a guard is in that group itself, and can't tell when it is empty.

**Test.** `jobs::endings::after_waits_for_what_is_left_of_a_before_that_was_stopped`.
