# An observer took seconds to find a voter to follow

Found by a trace of a failing test, by a model.

**How it showed.** Three seconds after the start of 34 nodes, one still asked for the news only five times a second, so a request that waited for it was slow.

**Cause.** After two attempts it chose among all its seeds. Few of those vote, and no other lets it stay.

**Fix.** It turns to the seeds only while it knows no leader.

**Test.** `following::commits_cost_uninvolved_nodes_no_requests_and_a_node_that_needs_one_gets_it_at_once` in `dev/sim`, which met it when an unrelated change had shifted its dice.
