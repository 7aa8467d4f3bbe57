# A bit that flipped in a backup's buffers was confirmed

**Found by** an independent test, by a model, which flipped three bits in each of 40 running backups. All exited 0, and 21 snapshots didn't restore.

**Cause.** Only compression was checked. Nothing tied the chunk's name to the bytes that got the shards' checksums.

**Fix.** [Each pack is verified from the buffers that are sent](../verified-packs.md).

**Test.** `a_chunk_that_changes_after_it_was_named_gets_into_no_pack`, and `a_bit_that_flips_in_any_shard_is_seen_by_the_writer_even_under_a_sound_checksum`.
