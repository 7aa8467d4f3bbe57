# One or two full nodes stopped a change to a wider code

**Found by** an independent test of the cluster, by a model. It is a gap in the fix of `full-cluster-cannot-widen`.

**How it showed.** Six nodes at 2+2, two of them full, accepted `code set 4+2` and rewrote nothing. So did six full ones, if one had used over half of its reserve.

**Cause.** A job's group went round up to `m` full nodes, so the collector's code was still 2+2. And nothing is borrowed once a node has under half of its reserve,
which the plan didn't consider.

**Fix.** While the nodes lend their reserves to a change of the code, a job gets the whole width. A change that needs a reserve that is spent is refused, with the node's name.

**Cost.** Meanwhile consolidation and salvage write to those reserves too.

**Tests.** `health::reshaping::a_few_full_nodes_do_not_stop_a_change_to_a_wider_code` and `a_wider_code_is_refused_if_it_needs_a_reserve_that_is_spent`.
