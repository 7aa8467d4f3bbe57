# Backups kept relying on a pack that an old disk had replaced with its namesake

Found by an independent trace of a simulated run, by a model.

**How it showed.** A host went back in time while the only node's disk was swapped, and the first disk then returned. Every later backup of that data exited 0, and none restored.

**Cause.** The earlier pack had the same id and length, so it stayed offered, and the host's cache went on vouching for chunks that it lacked.

**Fix.** A backup whose parent is damaged drops its cache, and asks the index. The first snapshot is still lost, since nothing but a digest in each shard could tell the two packs apart.

**Test.** `a_damaged_parent_voids_the_cache`.
