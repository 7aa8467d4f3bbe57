# recovery-charges-old-data

Found by an independent test of the operator's tools, by a model. Also shown by `recovery-ends-grace-of-uploads`.

**How it showed.** After a recovery, data from before level 3 counted against quotas, and the uploads of backups that it had cut
short were freed by the next round.

**Cause.** `adopt` charged every pack, and nothing marked those uploads as salvaged.

**Fix.** From level 4 it charges only packs that the old ledger didn't have, and begins the grace period of those that open
backups had written.

**Cost.** A backup that the copy of the ledger doesn't know still gets no grace.

**Test.** `fourth::a_recovery_charges_nothing_that_was_free_and_spares_the_uploads_that_it_cuts_short`.
