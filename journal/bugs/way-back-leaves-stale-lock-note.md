# A push reported an object lock that some packs lacked

Found by an independent test of the mirror, by a model.

**How it showed.** `locked_until` was 30 days ahead, while a pack's lock ended after one.

**Cause.** The note of the last renewal outlived a time of shorter retention, in which a push had failed, or a leader of 0.5.0 had pushed.

**Fix.** An attempt drops the note before it sends anything, if the retention is now shorter. Below level 6 no note is trusted, nor written so that it would be later. Each push there renews every lock.

**Test.** `what_a_failed_push_sent_under_a_shorter_retention_is_locked_by_the_next`. The case of 0.5.0 has no test.
