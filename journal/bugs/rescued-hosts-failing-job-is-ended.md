# A job counted as stopped after its host's removal was taken back

Found by an independent test of retention, by a model.

**How it showed.** A job that had been failing lost its only snapshot to `--end-after`, three seconds after its last try.

**Cause.** The removal dropped the host's jobs, and a series without a job counted as silent since the beginning of time.

**Fix.** Such a series is silent only if its job made room for 4,096 others, or its record is of level 1. Any other stays until it has run
again, or is forgotten by id.

**Test.** `a_series_has_not_stopped_because_its_host_was_removed_and_taken_back` in the ledger.
