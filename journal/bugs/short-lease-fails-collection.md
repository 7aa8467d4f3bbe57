# A short lease made `gc` give up within seconds

**Found by** the simulation, in seeds 912, 1727, 2000 and 2504 of commit `9378797`.

**How it showed.** `gc` failed with "more nodes are down than the code bears". That was true for some seconds: in one seed two nodes of a 2+1 group were
cut off, and in the others the only node's disk was out of inodes.

**Cause.** The wait that is meant to outlast a restart was one lease. That is a minute by default, and was 2 or 4 s in these seeds.

**Fix.** An attempt and the wait after it take at least a minute, about as long as a job bears any other failure. The simulation's judge is unchanged.

**Cost.** With a shorter lease, `gc` takes longer to say that nodes must be started or drained.

**Test.** `regressions::a_collection_outlasts_half_a_minute_without_more_nodes_than_the_code_bears`.

**What failed.** A whole minute after the attempt broke `collection_says_soon_that_it_needs_nodes_that_are_down`, whose reads have waited already.
