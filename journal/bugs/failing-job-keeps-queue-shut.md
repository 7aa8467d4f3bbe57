# A failing job keeps the queue shut beside a restarting voter

Scripts: `failing-job-keeps-queue-shut`. Found by an independent test of the fix of `restarting-voter-admits-nobody`, by
a model.

**How it showed.** With half the places taken, a voter restarting every 5 s and a job failing as often, no backup began
for a minute.

**Cause.** A new leader holds the queue from the end of the last run, and counts runs that never held a place.

**Fix.** Only runs that had a writer count.

**Test.** `a_job_that_fails_before_it_has_a_place_keeps_no_new_leaders_queue_shut` in the simulation. Earlier versions of it passed
without the fix: the ledger takes a failure with the same reason for a repeat, and a leader that dies at once leaves a successor
that hasn't applied the note yet.
