# After a recovery without any voter, hosts must be enrolled again

Open. Found by an independent test of recovery, by a model, as part of [another bug](returning-voters-lose-quotas-and-revocations.md).

**How it shows.** A first `recover` runs without any voter, and a second with them. A host that was never revoked is refused, though the voters' ledger has its enrolment.

**Cause.** The first run enrols each name that it finds under a new id, and a host's certificate names its old one.

**Why it stays.** Snapshots, charges and perhaps new credentials carry the new id by then. Every node would have to take the old id for the new in each request and each signature, or the ledger
would have to renumber a host everywhere. A mistake in either gives one host another's rights, whereas the refusal loses nothing and names its remedy. Neither was built.
