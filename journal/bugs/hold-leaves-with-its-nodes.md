# hold-leaves-with-its-nodes

Found by an independent test of the operator's tools, by a model.

**How it showed.** `level hold` ended when the nodes that had it were replaced.

**Cause.** Nothing gave the hold to a new node.

**Fix.** A node that starts asks the voters, and takes up their hold.

**Cost.** A voter that missed `level release` can pass the hold on again.

**Test.** `successors::a_node_that_joins_takes_up_the_hold_on_the_level`.
