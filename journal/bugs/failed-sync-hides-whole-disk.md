# A disk that failed its syncs lost all its shards at the next load

**Found by** an independent test of the nodes and their disks, by a model.

**How it showed.** One of two disks failed every sync on each of six nodes, while reads worked. Packs that had been synced long before were marked lost, and their backup didn't restore.

**Cause.** A failed sync, or a restart, has the disk loaded again. Opening a folder syncs its parent, so the load failed, and the node then called those shards absent.

**Fix.** The load opens a folder that exists without that sync, and notes the failure. The disk is then failed but readable, and repair copies its shards to the others.

**Test.** `a_disk_that_fails_all_syncs_is_loaded_again_and_gives_its_shards_to_the_other`.
