# An erasure exited with 0 while a snapshot could still show the paths

This is also `erase-misses-snapshot-of-doubted-list`.

**Found** by an independent test of erasures and the mirror, by a model.

**How it showed.** A snapshot had left the trash while a reader still pinned it, and the mirror went on showing its files. In the other case two voters had returned with old disks, and a snapshot that the list lacked came back with the files.

**Cause.** The push took a pinned snapshot for one that the erasure had revised. And the erasure never asked whether the list was in doubt.

**Fix.** Only listed and forgotten snapshots count as revised, so the others are searched in the mirror. An erasure from a doubted list goes ahead, and exits with 3.

**Tests.** `an_erasure_names_a_snapshot_of_the_mirror_that_only_a_reader_keeps_in_the_cluster` and `an_erasure_from_a_list_in_doubt_is_incomplete`.
