# A full disk made a weekly job run every five minutes

Found by an independent test of jobs and recipes, by a model.

**How it showed.** Its `before` stopped the service each time.

**Cause.** Each run was noted in a new file.

**Fix.** If that fails, the old file is overwritten. That can still fail on a file system that copies on write, or if no run was ever noted.

**Test.** `timer::a_run_is_noted_on_a_full_disk`.
