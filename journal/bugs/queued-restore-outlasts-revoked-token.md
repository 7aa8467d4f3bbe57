# A queued restore outlasted its token

**Found by** an independent test of the console, by a model.

**How it showed.** A restore waited behind four others while its leaked token was revoked. It then began, and deleted newer files.

**Cause.** The token was last checked when the task was accepted.

**Fix.** A task checks its token when its turn comes. Sparing a sign-out was rejected, since a thief could sign out too.

**Cost.** A queued task fails if its customer signs out, [but not if its token expires](queued-restore-ends-with-visits-token.md). One that has begun goes on.

**Test.** `serve::withdrawn::a_queued_task_does_not_begin_once_its_token_is_revoked`.
