# reused-name-opens-to-old-operator

Found by an independent test of the guards, by a model. Also shown by `reused-name-inherits-charges` and
`removed-host-leaves-failed-job`.

**How it showed.** A removed host's name went to a newcomer, who got its charges, quota and failed job, and whose backups an operator of the
former host could read.

**Cause.** The name kept its id, and `operator add` accepted a removed host.

**Fix.** From level 4 a reused name gets a new id, `operator add` refuses a removed host, and removal closes the host's writers.
The ledger notes the last writer of the former host, so a fill or a recovery gives its snapshots to it and not to the newcomer.

**Cost.** One entry for each former host stays in the ledger.

**Test.** `fourth::a_reused_name_has_nothing_of_its_former_host`.
