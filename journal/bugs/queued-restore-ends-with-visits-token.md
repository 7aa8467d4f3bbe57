# A queued restore failed when its token merely expired

**Found by** an independent test of the fixes for the console, by a model.

**How it showed.** A customer's restore waited behind four others, and its page said that the work goes on. The visit's token expired meanwhile, and the restore never began. No release had this.

**Cause.** The check at a task's turn took an expiry for a revocation. It couldn't have told them apart, since the sweep removes an expired token's file.

**Fix.** The sweep leaves the token of a task that hasn't ended, and the check asks only whether that file is still there. So such a token can still be listed and revoked, and opens nothing. The page of a queued task says that signing out cancels it.

**Test.** `a_queued_task_begins_though_its_token_has_expired`. No test has a sweep in between.
