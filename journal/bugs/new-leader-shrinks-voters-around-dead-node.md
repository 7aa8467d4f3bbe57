# A new leader shrank the voters to three, one of them dead

**Found** by seed 958 of the simulation, once it drew stacked patches.

**How it showed.** Four of five nodes ran, and the ledger had no leader for good. Two voters had been away, and then the leader had died. The two returned, a new leader was elected, and that one restarted.

**Cause.** The leader seats voters 50 ms after its election, by a map that nobody has kept up meanwhile. It said that the two who had just voted were long absent, and that the dead leader was up.
So the five voters became three, with the dead one among them. A restarted voter of three needs both others (rule 20).

**Wrong guess.** That Raft's test of readiness would hold such a change back. It takes every seated voter for ready.

**Fix.** A leader moves no seat while it has had no report from a wanted voter that the map calls up. That node soon reports, or is marked down.

**Test.** The simulation's `a_new_leader_does_not_shrink_the_voters_around_its_dead_predecessor`.
