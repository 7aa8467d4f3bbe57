# A job that waited for its turn counted as stopped

Found by an independent test of retention, by a model.

**How it showed.** Behind a hung backup, a job waited for longer than `--end-after`, and lost its only snapshot.

**Cause.** The queue lies outside the ledger.

**Fix.** The leader calls none of a host's series silent while that host waits.

**Test.** `keeping::a_job_that_waits_for_its_turn_has_not_stopped` in the simulation.
