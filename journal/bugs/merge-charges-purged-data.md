# A merge charged a host for purged data

Found by an independent test of the ledger, by a model.

**How it showed.** A node that had missed a recovery and a purge was taken back. The host's usage passed its quota, and its backups failed until the next collection.

**Cause.** The adoption took each pack that the old ledger lacked for a new one.

**Fix.** From level 6, a pack isn't charged if the old ledger saw its backup end and did without it. It is still adopted, since the other ledger's snapshots may need it, and the next collection frees it if they don't.

**Test.** `a_purged_pack_that_a_returning_node_brings_is_not_charged`.
