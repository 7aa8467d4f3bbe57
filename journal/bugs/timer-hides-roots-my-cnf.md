# The recipe for MariaDB failed from the timer

Scripts: `timer-hides-roots-my-cnf`. Found by an independent test, by a model.

**How it showed.** It worked by hand, and each night ended in "Access denied".

**Cause.** systemd sets `HOME` only for a unit with `User=`, so `/root/.my.cnf` wasn't read.

**Fix.** The unit has `User=root`.

**Test.** `packaging/tests/in-container` has a job that needs `HOME`.
