# A node rebuilt its shards beneath its only disk's mount point

**Found by** an independent test of the storage nodes, by a model.

**How it showed.** It had a new system disk and its old settings, and started before the disk was mounted.

**Cause.** Without its notes, a bare mount point looks like a new plain folder.

**Fix.** Such a folder is on trial, unlabelled and unwritten, until the node has caught up. It is refused if the ledger says that
the node has shards, and no disk has any.

**Cost.** Such a node needs `cairn-disk` to use a plain folder. If its slots have gone to other nodes by the time of its start, it
still can't tell.

**Test.** `health::outages::a_node_with_a_new_system_disk_does_not_fill_the_mount_point_of_its_only_disk`.

Asking for `cairn-disk` in every plain folder would have stopped nodes that are set up as the guide says.
