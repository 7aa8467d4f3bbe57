# `gc` failed after the leader paused

Scripts: `gc-fails-after-leader-pauses`. Found by an independent test of a record of clients' requests, by a model.

**How it showed.** It exited with 1 and "of the nodes, only the leader may do that".

**Cause.** A deposed leader ran a queued job, and gave its failure to the caller as the outcome.

**Fix.** A job's outcome counts only if its node led from the request to the answer. Otherwise the caller is sent on. A
check's requests do the same.

**Test.** `collection::grace::a_collection_that_waits_behind_another_outlasts_a_pause_of_the_leader`.

The test's first form passed without the fix. The round ahead must be one that no caller awaits, as a scheduled one is.
Its second form did too, once the caller emptied the trash: after a simulated pause the leader's call has always ended before it learns that it is deposed.
So the test now also cuts the nodes off from each other, and demands that the caller gets no report from the moment that the leader steps down.
