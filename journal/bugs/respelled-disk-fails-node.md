# A new path to a node's only disk failed the node

**Found by** an independent test of the storage nodes, by a model.

**How it showed.** The old path still led to the disk, and the new one was "in use already" until a restart.

**Cause.** The old bay kept its claim until its shards were rebuilt, which needed the new bay.

**Fix.** A path that is leaving gives its disk up to a listed one.

**Test.** `disks::a_disk_may_get_a_new_path_while_the_old_one_still_leads_to_it`.
