# A hung file of the index or of the marks stalled work without end

Scripts: `hung-index-file-hangs-backups`, `hung-marks-file-stops-gc-and-pushes`, `hung-ssd-hangs-restore-for-ever`. Found by an independent test of the core under disk faults, by a model.

**How it showed.** With one index server down and the other's reads hanging, every backup and restore hung. One hung call in `data/marks` stopped
collection and pushes, under `healthy`. And where the whole SSD hung and the node did fail, a restore that was running still never ended.

**Cause.** [Only the store's folders were watched](hung-compaction-stops-all-gc.md), so the node stayed up. And a call to an index server ended only with a reply, or with a new
verdict of `slow`. A node whose disk hangs keeps its connections alive.

**Fix.** Every folder that a node opens after its store counts with the store's own: a call that takes 20 s fails the node until it answers. Jobs already
stop waiting for a failed node, but for consolidation, which now does. A client now does too, once its call is six seconds old, since a node that is down for its shards' sake may serve the index well.

**Test.** `disks::a_read_of_the_index_that_hangs_fails_the_node`, and `reach::a_restore_ends_though_one_index_server_is_dead_and_the_others_ssd_hangs` in the simulation.

**Not chosen.** A time limit on each lookup. It would turn overload into uploads, which keep the servers overloaded.
