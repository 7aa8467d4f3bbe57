# The audit of a mistyped name looked clean

**Found by** an independent test of the operators' roles, by a model.

**How it showed.** `audit --by Bob` and `audit --host wbe1` printed an empty table and exited 0.

**Cause.** The names only filtered the events.

**Fix.** A name that no host, operator or event has is refused. `--host` also finds the dismissals and confirmations of that host's jobs.

**Test.** `the_audit_of_a_name_that_nobody_has_is_refused`.
