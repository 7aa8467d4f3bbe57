# hold-leaves-with-its-nodes

Found by an independent test of the operator's tools, by a model.

**How it showed.** `level hold` ended when the nodes that had it were replaced.

**Cause.** Nothing gave the hold to a new node.

**Fix.** A node that starts asks the voters, and takes up their hold. The first attempt asked with a request that 0.2.0 answers only
for the admin: its test passed, and the script failed. It now asks for their reports. Asking every member spread a hold that one
node had kept, and was dropped.

**Cost.** A voter that missed `level release` can pass the hold on again.

**Test.** `successors::a_node_that_joins_takes_up_the_hold_on_the_level`. Only the script has nodes of 0.2.0.
