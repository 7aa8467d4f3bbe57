# drill-credential-works-in-production

Found by an independent test of recovery and the mirror, by a model. Also shown by `drill-host-backs-up-as-admin` and
`recovery-revives-operators`.

**How it showed.** A credential that was made on a drill's cluster, or lost with a ledger of level 2, worked in production. It was
in no list, never expired, and couldn't be revoked.

**Cause.** Any id above the ledger's last was let in as "newer than this replica", on the leader too. Two successors of one ledger
also issued the same ids.

**Fix.** A node that doesn't know a credential catches up with the leader, and then refuses it. A successor's ids begin at a point
that its random id chooses. From level 4 operators are numbered above the hosts' floor, which level 2 stores.

**Cost.** A credential that was issued after the copy that a recovery or a fill used must be issued again. Two ledgers' ids still
meet with a chance of about their count in eight million.

**Test.** `successors::no_node_serves_a_credential_that_the_ledger_has_not_issued`,
`fourth::two_successors_of_one_ledger_share_no_numbers_and_no_credentials` and
`fourth::a_successor_at_level_2_gives_no_operators_id_again`.
