# A start dropped a whole shard for one rotten block

**Found by** an independent test of the storage nodes, by a model.

**How it showed.** Three shards of a pack, which no table listed yet, each had one bad block. The nodes freed them, and the pack
was lost.

**Cause.** The scan took any record that failed a checksum for a torn write.

**Fix.** A record with a sound header and some sound block is listed as rotten, unless the disk has another copy.

**Cost.** A torn write stays until it is rebuilt or its writer has settled.

**Test.** `gaps::a_start_keeps_the_sound_blocks_of_shards_that_no_table_lists`.
