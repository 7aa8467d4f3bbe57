# A disk that failed every read stayed in service

**Found by** an independent test of the storage nodes, by a model.

**How it showed.** Its shards were rebuilt onto itself, and the cluster said `healthy`.

**Cause.** Nothing read back what had been written.

**Fix.** The probe reads its file from the medium, and runs after each finding of rot. A shard that replaces a rotten one on the
same disk is read back, and counts as a failed write if that fails.

**Cost.** One read for each probe, and for each shard that is mended in place.

**Test.** `health::outages::a_disk_that_takes_writes_and_fails_reads_is_not_rebuilt_onto_itself`.
