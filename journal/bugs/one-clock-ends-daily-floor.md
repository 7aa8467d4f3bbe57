# One wrong clock ended the daily floor

Found by an independent test of jobs and expiry, by a model.

**How it showed.** Four of nine nodes died just before an expiry. The fifth was a month ahead, and today's first snapshot expired.

**Cause.** The time was the median of those of the first five nodes that answered.

**Fix.** Further nodes are asked until five have answered, from different failure domains first. With fewer than half of the wanted answers
there is no time, and the expiry, round or push must be tried again.

**Test.** `keeping::one_clock_does_not_tell_the_time_when_the_first_nodes_are_gone` in the simulation.
