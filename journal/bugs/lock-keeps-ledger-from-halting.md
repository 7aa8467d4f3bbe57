# lock-keeps-ledger-from-halting

Found by an independent test of the core, by a model.

**How it showed.** With a lock set, the voters were put back from images. A sixth node had the proof, but the ledger served on,
and listed none of five confirmed snapshots.

**Cause.** The node sent `Halt` by hand, without registering it. Under a lock the leader asks a node's process whether it sent a
command, heard no, and refused.

**Fix.** The node registers the command.

**Cost.** None.

**Test.** `successors::a_node_halts_a_ledger_that_has_gone_back_under_a_lock` in the simulation. Its first form passed
without the fix, since the node's shards halted the ledger by another path.
