# A check's note in the cache was backed up

Found by an independent test of the known bugs of hosts, by a model. `checked-*` lies beside the cache's folder.

**Cause.** It was missing from the list of Cairn's own notes.

**Fix.** It is on that list.

**Test.** `a_nodes_shards_and_every_cache_are_left_out` in `cairn/tests/cluster/sources.rs`.
