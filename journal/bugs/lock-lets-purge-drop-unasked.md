# With a lock, a purge dropped an archive's snapshots unasked

**Found** by an independent test of the mirror, by a model.

**How it showed.** The first `push --purge --delay 0s` didn't ask, since the lock still kept everything. The second, after the lock had passed, shortened nothing, and dropped the snapshots.

**Cause.** The count of what a shorter delay gives up left out what the lock kept for the moment.

**Fix.** The count ignores the lock, in the mirror and in the trash.

**Cost.** A shorter delay needs `--yes` in more cases.

**Test.** `a_shorter_delay_needs_consent_for_what_goes_once_the_lock_has_passed`.
