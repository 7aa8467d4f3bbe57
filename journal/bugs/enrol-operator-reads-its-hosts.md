# An `enrol` operator can act as the hosts that it has enrolled

Found by an independent test of the roles, by a model. **It is open.**

**How it shows.** The operator keeps a copy of a credential that it has written. The copy reads the host's backups after the operator is revoked.

**Why no small fix exists.** The copy and the host's file are the same bytes, so no node can refuse one and accept the other. To revoke the hosts with the operator would stop all their backups, also when it merely expires.
The host would need a secret that the operator never saw: a key that it draws itself and seals for the admin, and a certificate for it, which only the admin can sign. That is a new way to enrol, and the operator could still race the host to it.

Until then, `cairn host rotate` ends the operator's access to a host.

**Test.** The script `enrol-operator-reads-its-hosts`, which is expected to fail.
