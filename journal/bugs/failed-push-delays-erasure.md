# A failed push delayed an erasure

Found by an independent test of the disks and the mirror, by a model.

**How it showed.** The schedule did not push for up to ten minutes after an erasure.

**Cause.** It slept after a failure.

**Fix.** An erasure or revocation since the failed push ends that sleep.

**Test.** `a_revocation_ends_the_schedules_pause_after_a_failed_push`.
