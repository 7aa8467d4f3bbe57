# A volume that was copied in mid-write passed for whole

**Found by** an independent test of the storage nodes, by a model.

**How it showed.** The copy had zeros in place of a shard. It was put back, the cluster said `healthy`, and two more losses lost
data.

**Cause.** Small batches wrote zeros ahead and later overwrote them. A copier could read those zeros, and then go on behind them.

**Fix.** Nothing is written ahead any more. A copy is then whole or too short, which a start notices.

**Cost.** Each sync of a small batch lengthens the file. [When the zeros came in](../append-stream.md#small-windows), a night of
ten small hosts took 1.30 s without them and 0.80 s with them. [Five hosts' nights](../what-the-fixes-cost.md#small-fleets-and-the-nodes-disks) were timed later, with all other fixes.

**Test.** `changing::a_volume_that_was_copied_while_it_was_written_has_no_gap_that_passes_for_a_shard`.

The zeros could lie anywhere, so finding them would take a seek for each shard at each start. Verifying any volume whose inode has
changed would keep a node out for a day after a proper `cp -a`. A live copy that races with collection's holes can still have
gaps, which only the scrub or a check finds, so the guide still says to stop the node.
