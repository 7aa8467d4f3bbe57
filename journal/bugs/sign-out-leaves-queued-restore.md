# A page said that signing out cancels a restore, and it ran

**Found by** an independent test of the fixes for the console, by a model. No release had this.

**How it showed.** A customer came back to a queued restore, read that signing out cancels it, and signed out. It replaced her file all the same.

**Cause.** Only revoking the token that began a task stops it, and each visit has its own. The page told every customer.

**Fix.** The page says so only to the token that the task depends on. Cancelling all of an account's queued tasks at a sign-out was rejected, as it would stop those that staff or another person began.

**Test.** `only_the_visit_that_began_a_queued_task_is_told_that_signing_out_cancels_it`.
