# A writer kept a grant that named a dead node

**Found by** 9 of 2,000 seeds of the simulation, such as 480 and 961 at commit `93eb9033`. It was never released.

**How it showed.** After a site was cut off, a backup sent its pack to the same silent node every 2.5 s, until its five minutes were up.

**Cause.** To spare the leader, a writer had stopped asking for new groups when it began to shun a node that the map showed as down, since the leader leaves those out unasked.
But a node can go down between the leader's choice and the map that comes with its answer. The grant then names it, and passed for current.

**Fix.** Shunning a node also counts if the grant names it.

**Test.** The seeds, which failed before and passed after. No scenario forces that order yet.
