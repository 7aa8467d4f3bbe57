# A fill brought erased data back, and nothing said that it would

Found by an independent test, by a model, before the feature was released.

**How it showed.** After an erasure and a purge, a scheduled mirror kept showing the customer until its next daily push. A cluster that was filled from it listed them again. Neither the fill's last words nor its list in the manual named erasures.
A push also counted each former version as one of the mirror's snapshots.

**Cause.** The mirror learns of an erasure only from a push, and not even then for a snapshot that is damaged in the cluster.

**Fix.** An erasure starts a scheduled push at once, as a revocation does. The command warns of the mirror, the fill says to erase again, and the manual names both cases.
A fill from a mirror that hasn't been reached still can't know of the erasure.

**Test.** `a_mirror_that_would_bring_it_back_is_named_and_a_schedule_pushes_at_once`.
