# The scrub of a busy disk never came back to old shards

**Found by** an independent test of the storage nodes, by a model.

**How it showed.** Rot in the oldest volume was not met in four periods.

**Cause.** A lap went on to every volume that was made after it began.

**Fix.** The cursor names the last volume of the lap. Compaction verifies what it moves beyond that.

**Cost.** The cursor has a new format, so each scrub starts over once.

**Test.** `a_lap_ends_although_volumes_come_as_fast_as_it_goes`.
