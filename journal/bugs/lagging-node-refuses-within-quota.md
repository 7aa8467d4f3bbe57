# A node that lagged refused a backup under a quota that had been raised

**Found by** an independent check of a record under faults, by a model: 1.5 MB were refused with 12 MB left, once, while four nodes were killed. Another
test by a model traced it.

**How it showed.** A quota was raised from 1,000 bytes to 100 MB while one of six nodes couldn't reach the leader. The next backup failed with "would pass the
host's quota of 1000 B". It did so for one node of the five that were tried, and never without the cut. The first record can't prove that it had this cause,
but its load also changed the quota between a low and a high one just before each backup.

**Cause.** One node counts a host's uploads for all the others. A node that stores a shard first waits until its copy of the ledger has the writer. The counting
node didn't, so it judged by a quota and charges from before the backup began, and its refusal was final.

**Fix.** The counting node waits for the writer too, for half a second. After that it gives no verdict, and the storing node goes by its own count, as it does
when the counting node is silent.

**Test.** `keeping::a_node_that_has_not_heard_of_a_raised_quota_refuses_nothing`. A first form, with one host and whole backups, passed without the fix.
