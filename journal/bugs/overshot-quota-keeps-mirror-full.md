# A bucket that had overshot its quota never got room again

Found by an independent test of the mirror, by a model.

**How it showed.** Every push and purge failed at its first write, though most of the mirror had expired.

**Cause.** To remove a pack took two commits, and the reserve is too small for a server that measures late.

**Fix.** If not even a probe can be written after the reserve has gone, a purge removes the packs whose delay is over, without a commit. It spares them if any forgotten snapshot is back, locked or held.

A plain push doesn't do that, since the mirror lists expired snapshots that don't restore until the next commit. Its error advises the purge.

**Test.** `a_purge_frees_a_bucket_that_has_overshot_its_quota_unless_the_snapshot_is_back`.
