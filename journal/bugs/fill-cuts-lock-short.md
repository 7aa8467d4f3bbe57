# A fill cut a lock short

Found by an independent test of recoveries and fills, by a model.

**How it showed.** A snapshot was forgotten under a lock that had since been shortened. After a fill it could be purged at once.

**Cause.** The fill knew only the lock in force.

**Fix.** The mirror's remnant has the locks that outlast the policy's, and from level 6 a fill takes the longer.

**Test.** `a_fill_keeps_a_lock_that_outlasts_the_policys`.
