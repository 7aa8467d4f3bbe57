# Collection probed every pair of nodes

Found by an independent test, by a model. Before each round every node sent 32 KiB to every other. On 300 nodes that left 90,000 connections open for good,
and a lost probe put sound nodes out of the round.

**Cause.** All nodes were probed, though at most 128 work. One failure counted, and no connection was ever closed for being idle.

**Fix.** The workers are chosen first, and each probes 12 others, so a first attempt makes at most 1,536 probes. A path that fails is probed again once the rest is over.
A broken path outside the sample fails that attempt, and the job's later runs probe every path among the workers, as `check` always does. A connection closes after a minute without use.

**Tests.** `a_round_in_a_large_cluster_probes_a_sample_and_still_gets_past_a_broken_path_outside_it`, `the_shortlist_is_one_roster_with_every_holder_of_marks` and
`an_idle_connection_closes_and_the_next_call_opens_another`. No test loses just one probe.
