# A node's full disk was taken for a full mirror

Found by a model, reading the code.

**How it showed.** In the simulation, with the error put in by hand: a node writes to its own disk for a push only once it has about half a million chunks to compare.
A purge was held back because "the mirror was full". By the code, the push also gave up the mirror's reserve and what earlier attempts had sent, and its last error advised a purge
with a shorter delay. It was suspected of dropping snapshots before their delay, and doesn't.

**Cause.** Both errors are of the kind `Full`.

**Fix.** Only a failed write to the mirror counts (`Site::was_full`). The other is tried again, without that node.

**Test.** `mirror::a_full_disk_of_a_node_is_not_taken_for_a_full_mirror`, in the simulation.
