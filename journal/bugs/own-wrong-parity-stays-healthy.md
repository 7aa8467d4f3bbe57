# A host's own wrong parity was never found

**Found by** an independent test of the storage nodes, by a model.

**How it showed.** After two nodes were emptied, repair rebuilt from the wrong shard, and the backup was lost under `healthy`.

**Cause.** Shards were compared only when a second host reused the pack, or by a check.

**Fix.** The node of a pack's first slot compares them when the scrub first comes by.

**Cost.** Each host's pack is read once more over the network, and those of a disk's newest volume in each lap. Until its first
scrub, wrong parity is as unseen as rot.

**Test.** `parity::the_scrub_mends_wrong_parity_in_a_pack_that_no_other_host_reuses`.

**What is left.** Since 0.5.0 a host checks the parity in the very buffers that it sends, after their checksums are made. So wrong parity now takes an older host, one that lies, or a processor that errs twice alike.
Only reading every pack back at its commit would show that sooner, which doubles the work of the disks and the network. The expected failure is `a_cluster_with_wrong_parity_is_not_healthy_even_before_the_scrub`.

**Why that is no fix either.** A host that lies can as well send wrong data with right parity. Nodes have no keys, so they can't tell, and `healthy` can never vouch for the bytes that such a host has sent.
Only that host's snapshots rest on them, since another host compares the shards before it reuses a pack. The packs of older hosts are stored already, and nothing but reading them shows their parity. The scrub does that.
