# A failing job keeps the queue shut beside a restarting voter

Scripts: `failing-job-keeps-queue-shut`. Found by an independent test of the fix of `restarting-voter-admits-nobody`, by
a model.

**How it showed.** With half the places taken, a voter restarting every 5 s and a job failing as often, no backup began
for a minute.

**Cause.** A new leader holds the queue from the end of the last run, and counts runs that never held a place.

**Fix.** None yet. A test of the simulation passed without a fix, so nothing was changed.

**Test.** The script.

Open.
