# A crowded host's jobs expired as soon as it was readmitted

**Found by** an independent test of the limits, by a model.

**How it showed.** A host with over 4,096 jobs was revoked for longer than `--end-after`, and readmitted. The next expiry forgot every snapshot of the jobs beyond that number.

**Cause.** A job that had made room for another counted as never tried, and the readmission excuses only those that are left.

**Fix.** Of the jobs without news, the oldest make room first. So a dropped job counts as tried when the oldest of those that are left was, which the readmission renews. If none is left, the newest try of any job counts. That needs no stored field, and no command goes by it.

**Cost.** Dropped jobs don't stop while the host tries 4,096 others within the period.

**Test.** `no_job_of_a_crowded_host_has_stopped_when_the_host_is_readmitted`.
