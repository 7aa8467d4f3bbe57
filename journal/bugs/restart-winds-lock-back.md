# A restart brought back a lock that had ended

Scripts: `restart-winds-lock-back`. Found by an independent test of a record of clients' requests, by a model.

**How it showed.** A lock of 120 s had ended a minute ago. After the leader restarted it had 116 s to go, and `gc
--purge` exited with 3.

**Cause.** A new leader counts on from the last commit, and a quiet cluster makes none.

**Fix.** The leader commits its age within 30 s of the end of a lock or a grace period, and hourly while one runs.

**Test.** `lock::a_restart_in_a_quiet_cluster_brings_back_no_lock_or_grace_and_costs_an_hour_of_them_at_most`.

A change of leader can still add up to an hour, and a lock can only run long.
