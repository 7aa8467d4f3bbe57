# A node that hung held up every comparison of shards

Found by an independent test of the core under disk faults, by a model.

**How it showed.** With one node's SSD hanging, `check --read-data` stalled for 60 to 100 s.

**Cause.** A comparison asks only nodes that are up, but then waited for one that had been marked down since. So did a read that
had `k` shards and wanted one more to confirm them, and salvage when it had fewer than `k`.

**Fix.** Those reads end once they are six seconds old and the node is down. Its shard then counts as silent. A plain read that
needs that very shard still waits, since a node that is down for one disk may serve the others.

**Test.** `parity::no_comparison_waits_for_a_node_that_hangs_and_is_marked_down`.
