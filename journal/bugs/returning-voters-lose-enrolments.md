# After a recovery without any voter, hosts had to be enrolled again

Found by an independent test of recovery, by a model, as part of [another bug](returning-voters-lose-quotas-and-revocations.md).

**How it showed.** A first `recover` ran without any voter, and a second with them. A host that was never revoked was refused, though the voters' ledger had its enrolment.

**Cause.** The first run enrolled each name that it found under a new number, and a host's certificate has its old one. To renumber the host afterwards would have touched every snapshot, charge and request.

**Fix.** The first run no longer makes up numbers. From level 5 every node keeps a note of the hosts, and each record names its host's number and id. [The design](../host-identity.md) says what is left if both are missing.

**Test.** `hosts::a_recovery_without_any_ledger_keeps_enrolments_and_revocations`, `successors::returning_voters_bring_back_the_quota_and_revocation_of_a_host_that_was_recalled_without_them`, and the simulation's
`hosts::every_snapshot_stays_with_its_enrolment_and_its_key`.
