# `--end-after` expired all snapshots of a revoked host

**Found by** an independent test of expiry, by a model.

**How it showed.** A host was revoked, as the manual advises for keeping its backups. Its jobs went on trying. After the period of `--end-after`, no snapshot was left.

**Cause.** The ledger can't note the runs of a host that it refuses, and took that for silence.

**Fix.** No series of a revoked host counts as stopped. From level 6 the period begins anew when the host is readmitted, or expiry could strike before its first run.

**Cost.** The last snapshots of a revoked host stay until someone removes the host or forgets them.

**Test.** `a_series_has_not_stopped_while_its_host_is_revoked_nor_just_afterwards`.
