# Voters that returned after a recovery lost their hosts' quotas and revocations

Scripts: `returning-voters-lose-quotas-and-revocations`. Found by an independent test of recovery, by a model.

**How it showed.** A first `recover` ran without any voter, and a second with them. It said that all revocations were kept, but no host showed as revoked, and
`host import` enrolled the revoked ones again. Quotas were gone, and a host's `restore` operator was `valid` and listed nothing.

**Cause.** The first run enrolled each name that it found under a new id. The merge mapped the old id to that one, and merged no field.

**Fix.** The namesake gets the quota that it lacks, and the revocation. An operator whose certificate names the old id counts as revoked.

**Test.** `successors::returning_voters_bring_back_the_quota_and_revocation_of_a_host_that_was_recalled_without_them`.

**Not done.** The old id doesn't get its name back, since snapshots, charges and perhaps new credentials carry the new one by then. So those hosts are refused, with
a message that says to enrol them again, and the script's check of that still fails. A removed host comes back as a revoked one, since its snapshots are listed again.

That refusal [has since been mended](returning-voters-lose-enrolments.md).
