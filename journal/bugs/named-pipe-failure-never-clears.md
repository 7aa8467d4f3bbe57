# A failure of a job that reads a FIFO never cleared

Found by an independent test of hosts' backups, by a model.

**How it showed.** `cairn backup --job night /run/dump.fifo` failed one night, as the FIFO was missing. After good nights `status` still counted the host as failed.

**Cause.** A pipe's series also goes by its callers. A missing path isn't known to be a pipe, so the failure was noted in a series without them, which no success has.

**Fix.** If that series has no snapshot and the one with the callers has, the failure is noted there. A job that has never worked still leaves a second entry, until `cairn job dismiss`.

**Test.** `a_job_whose_fifo_was_missing_for_a_night_is_cleared_by_its_next_run`.
