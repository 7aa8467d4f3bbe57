# A former owner's restore ran after the handover

**Found by** an independent test of the console, by a model.

**How it showed.** A restore request waited for the cluster while the panel registered the account for its next owner. It then became a task, and replaced the new owner's files.

**Cause.** The token and the account were read once, when the request's head arrived. The handover's sweep cancels only the tasks that exist.

**Fix.** `Scope::check_still_holds` reads both again before each read or task is recorded, and once more under the lock of the tasks, which the sweep takes too. Every other request that changes something
checks its token again after its body has arrived. [A queued task](queued-restore-outlasts-revoked-token.md) checks it again when its turn comes.

**Cost.** Two more small files are read for each request.

**Test.** `serve::withdrawn::a_request_that_is_overtaken_by_a_revocation_or_a_handover_does_nothing`.
