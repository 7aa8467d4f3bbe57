# Voters that had missed a recovery gave an old snapshot as `latest`

Found by an independent test of the known bugs, by a model.

**How it showed.** A host without a cache reached only those three of seven nodes, and restored the night before with exit 0.

**Cause.** Only changes needed the word of most members.

**Fix.** `latest`, `snapshots` and `find` ask the leader whether most members still follow it. If not, they go on, warn and exit 3, also when those nodes are merely down. That costs a request, and two seconds in such an outage.

**Test.** `without_most_of_the_nodes_only_a_snapshot_that_is_named_by_its_id_is_beyond_doubt`.
