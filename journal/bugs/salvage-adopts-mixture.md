# Salvage indexed a mixture of two packs

**Found by** an independent test of the storage nodes, by a model.

**How it showed.** A host went back to an image of its memory, and its two lives sent `k` shards of one name between them. The
other nodes restarted, and salvage copied the mixture. A backup that relied on it didn't restore.

**Cause.** With only `k` shards nothing can be compared, and the pack may have been acknowledged, so it was kept.

**Fix.** From level 4 for hosts, a pack's header has a checksum of its chunks, and salvage drops a pack that fails it.

**Cost.** One more CRC over each pack on the host. Packs from below level 4 are salvaged as before.

**Test.** `salvage::a_mixture_of_two_packs_is_never_indexed`.

Dropping every pack that has only `k` shards would have broken the promise that acknowledged packs survive `m` losses. A digest in
each shard's header would have changed every volume's format.
