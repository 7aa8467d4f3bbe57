# A cancelled round returned with its grace

**Found** by an independent test of collection, by a model.

**How it showed.** `gc --grace 0s` was cancelled once it had a bookmark. The next `gc` finished that round first, and freed a stopped backup's uploads within their grace period. No snapshot was harmed.

**Cause.** To cancel a task is only to drop it, so the bookmark stays. A new leader can't tell it from that of a round which a fault has interrupted.

**Fix.** Nobody needs to tell. The bookmark records its grace period, and only a job that asks for one as short resumes it. Any other job discards it and starts over.
A new leader that nobody has asked leaves it alone, since the caller may be only seconds late, and a purge would otherwise never end while leaders keep changing.

**Test.** `only_a_caller_that_asks_for_no_grace_finishes_a_round_that_had_none` in the simulation.
