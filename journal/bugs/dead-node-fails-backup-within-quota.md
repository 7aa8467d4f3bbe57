# A dead node failed a backup that was within its quota

**Found by** an independent test of the guards, by a model.

**How it showed.** 60 MB were refused under a quota of 65 MB.

**Cause.** The nodes went on counting packs that the writer had given up and sent again.

**Fix.** A writer says how much it has given up, and the nodes leave that out, up to the quota. The ledger's own count is exact as
before.

**Cost.** A host that lies can leave twice as much uncommitted.

**Test.** `keeping::a_pack_that_is_sent_again_around_a_dead_node_counts_once_against_the_quota`.
