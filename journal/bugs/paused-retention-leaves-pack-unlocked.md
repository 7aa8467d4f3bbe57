# A push said that all was locked, though a pack wasn't

A lead from an independent test of the mirror, by a model.

**How it showed.** The bucket's default retention was off for one push. The next showed `locked_until`, and that push's packs had no lock.

**Cause.** The note of the last renewal was still recent, and it assumes that the bucket locks each later write by itself.

**Fix.** A push that finds no default retention removes the note, when it begins and when it ends. If it can't, it exits with 3.
At first keys that may not see the retention removed it too, as a test of this fix by a model found. A refusal now leaves it.

**Tests.** `what_was_sent_while_the_buckets_retention_was_off_is_locked_once_that_is_back` and `keys_that_may_not_see_the_buckets_retention_do_not_take_it_for_off`.
