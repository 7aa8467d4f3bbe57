# A leader of 0.5.0 took an erasure's push for a plain one

**Found** by an independent test of the upgrade, by a model.

**How it showed.** The lead passed to a node of 0.5.0 while `erase` updated a mirror. The command exited 0, and didn't name a snapshot that only the mirror had.

**Cause.** The push was marked only by a new field of the old request, which 0.5.0 skips. So was a take-over.

**Fix.** Both are asked for under a new name, which 0.5.0 refuses. Below level 6 a leader doesn't hand them to another node either.

**Test.** The simulation's `a_leader_of_the_release_before_is_asked_for_no_push_that_it_would_take_for_a_plain_one`.
