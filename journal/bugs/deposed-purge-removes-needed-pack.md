# A deposed leader's purge removed packs that the next push relied on

**Found** by an independent test of the mirror, by a model.

**How it showed.** The leader froze while it purged a bucket that had overshot its quota. The next leader found a pack still there, listed a snapshot that needed it, and exited 0. Then the removal arrived.

**Cause.** That purge [removed packs which the newest manifest named](overshot-quota-keeps-mirror-full.md), and nothing fences a removal.

**Fix.** It no longer does. An object goes only once a commit has dropped its name. A note in the ledger could have fenced the removals, but the mirror would still have listed snapshots that don't restore.
A push no longer has to ask the bucket about each unneeded pack, either. That had let one pack which the bucket refused stop every push.

**Cost.** Such a bucket [needs a higher quota for a while](overshot-mirror-keeps-undated-packs.md).

**Test.** `a_bucket_that_has_overshot_its_quota_loses_only_what_it_no_longer_lists`.
