# A push after a fill at level 3 erased what the fill had missed

Scripts: `push-erases-missed-protections`. Found by an independent test of the fixes to the mirror, by a model.

**How it showed.** The fill named a lock, a hold and a revocation that it couldn't take over, and said that pushes work. After one push, a fill at level 4 found nothing to take over.

**Cause.** A push writes its own ledger's remnant, and a fill reads only the newest.

**Fix.** A cluster whose fill or recovery hasn't ended refuses to push to a predecessor's mirror that protects more than it does, unless it has taken that very remnant over.
At first this held only below level 4, so a push after the level had risen still erased them. The cluster's own note of a revocation hid them too, and is now passed over.
A remnant whose reads merely fail no longer counts as lost here.

**Test.** `a_push_waits_until_the_cluster_has_the_protections_that_its_fill_missed`.
