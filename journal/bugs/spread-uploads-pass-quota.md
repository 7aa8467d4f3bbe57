# Uploads that were never committed could pass a quota

The second half of A7 of the list of known bugs. Found by a review of the design, by a model.

**How it showed.** In the simulation, on nine nodes at 2+1, a host with room for ten packs opened forty writers, committed nothing, and stored more.

**Cause.** A node counted only the uploads of which it got a shard.

**Fix.** Before it takes a shard of a host with a quota, a node tells one node, chosen by the host's id, which runs the same count over all uploads (`store/src/node/quota.rs`). To add up
the nodes' reports at the leader was rejected, since a host can send much between two reports.

**Cost.** A round trip for each such shard, or half a second while that node hangs and isn't yet marked down. The count lives in memory, so a restart of that node leaves only the others' own counts,
as before. A host that claims to have given packs up can still leave twice its quota: an honest backup does the same when a node dies, and those packs can't be removed before it has ended.

**Test.** `keeping::a_quota_binds_a_host_that_spreads_its_uploads_over_many_groups`.
