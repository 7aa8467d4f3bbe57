# Guests that waited were starved, and then taken for stopped

Found by an independent test of retention and jobs, by a model. In `two-large-guests-starve-the-rest`, two guests that didn't fit the job's hours took
both lanes every night, and no other guest was saved again. In `end-after-takes-waiting-guests`, `--end-after` then expired all snapshots of those others.

**Cause.** Guests were ordered only by their last snapshots, and the cluster heard nothing of a guest whose turn didn't come.

**Fix.** Guests that have overrun share one lane, and a run that is stopped with guests unsaved notes a failure. [Whose turn it is](../turns.md) has the design.

**Cost.** While a guest doesn't fit, none of its host's series ends. A stopped run may take five seconds longer to exit.

**Test.** `vm/turns.rs`, and the tests in `jobs/src/guests/queue.rs`.
