# clone-with-same-address-runs

Found by an independent test of the operator's tools, by a model.

**How it showed.** A cloned node with its original's `address` ran on, and finished a drain in that node's name.

**Cause.** A node looked for a twin only if its address had changed.

**Fix.** Every node asks who answers at its own address, at its start and every ten seconds.

**Cost.** That call.

**Test.** `old_copies::a_clone_with_its_originals_address_exits`.
