# A restore gave up files that could be read

**How it showed.** An independent test, by a model, emptied three of six nodes. A restore gave 0 of 80 files, while `dump` gave 59 of them whole.

**Cause.** The chunks of a pack share one read. If any stretch of it lacked shards, all its chunks counted as lost.

**Fix.** Before the reader gives up on a chunk whose read lacked shards, missing or silent, it reads that chunk alone. It does so
last, so that a pack which collection has just retired doesn't cost a request for each chunk.

**Test.** `chunks_that_are_read_together_come_back_if_they_lie_in_the_shards_that_are_left`, in `crates/cairn/tests/cluster/reading/checking.rs`.
