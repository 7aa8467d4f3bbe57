# gc-charges-quota-twice

Found by an independent test of clients' records, by a model.

**How it showed.** A round that couldn't retire a host's packs raised its usage, and its backups failed on the quota.

**Cause.** The copies began to count at retirement, though the pinned originals still did.

**Fix.** From level 4 a withdrawn pack is no longer charged.

**Cost.** Its garbage is free until the next round.

**Test.** `fourth::a_victim_that_a_backup_has_pinned_is_not_charged_beside_its_copy`.
