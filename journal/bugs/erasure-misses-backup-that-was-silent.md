# An erasure missed a backup that was silent

Found by an independent test of the mirror, by a model.

**How it showed.** It exited 0 when the backup was evicted. That began again, and saved the customer.

**Cause.** A closed writer was taken for an ended backup.

**Fix.** If an awaited backup leaves no snapshot, the erasure says so and exits 3. It does the same for one that really failed.

**Test.** `an_erasure_is_incomplete_if_a_backup_that_it_waits_for_leaves_no_snapshot`.
