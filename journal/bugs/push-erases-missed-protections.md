# A push after a fill at level 3 erased what the fill had missed

Open in part. Scripts: `push-erases-missed-protections`. Found by an independent test of the fixes to the mirror, by a model.

**How it showed.** The fill named a lock, a hold and a revocation that it couldn't take over, and said that pushes work. After one push, a fill at level 4 found nothing to take over.

**Cause.** A push writes its own ledger's remnant, and a fill reads only the newest.

**Fix.** Below level 4, a cluster whose fill or recovery hasn't ended refuses to push to a predecessor's mirror that protects more than it does.

**Test.** The test of a fill at level 3, in `dev/sim/tests/sim/mirror/filling.rs`.

**What is open,** by reading: a push after the level has risen, and before the fill is run again, still erases them. The fill's message says to run it first.
