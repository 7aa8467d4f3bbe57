# A restart forgot known rot

**Found by** an independent test of the storage nodes, by a model.

**How it showed.** A node restarted before it had mended the rot that a check had met. The cluster said `healthy`, and two more
losses lost data.

**Cause.** The set of rotten shards was only in memory.

**Fix.** Each disk's set is noted in `data/store` at each finding, and marked again at the load.

**Cost.** A shard that only failed during an outage is written again afterwards.

**Test.** `gaps::known_rot_outlasts_a_restart`.
