# A host's own wrong parity was never found

**Found by** an independent test of the storage nodes, by a model.

**How it showed.** After two nodes were emptied, repair rebuilt from the wrong shard, and the backup was lost under `healthy`.

**Cause.** Shards were compared only when a second host reused the pack, or by a check.

**Fix.** The node of a pack's first slot compares them when the scrub first comes by.

**Cost.** Each host's pack is read once more over the network, and those of a disk's newest volume in each lap. Until its first
scrub, wrong parity is as unseen as rot.

**Test.** `parity::the_scrub_mends_wrong_parity_in_a_pack_that_no_other_host_reuses`.
