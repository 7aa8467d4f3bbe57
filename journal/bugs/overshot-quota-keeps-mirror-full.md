# A bucket that had overshot its quota never got room again

Found by an independent test of the mirror, by a model.

**How it showed.** Every push and purge failed at its first write, though most of the mirror had expired.

**Cause.** To remove a pack took two commits, and the reserve is too small for a server that measures late.

**Fix.** If not even a probe can be written after the reserve has gone, a push removes the packs that the last commit had dropped. If that isn't enough, [the quota must be raised](overshot-mirror-keeps-undated-packs.md).
The first fix also removed packs whose delay was over, and [had to be undone](deposed-purge-removes-needed-pack.md).

**Test.** `a_bucket_that_has_overshot_its_quota_loses_only_what_it_no_longer_lists`.
