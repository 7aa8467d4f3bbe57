# anew-mixes-up-groups

Found by an independent test of recovery, by a model. Also shown by `two-recoveries-share-numbers`.

**How it showed.** With every disk back and sound, a second recovery lost confirmed backups.

**Cause.** A successor gave out group numbers that absent nodes had used, and two halves that were each recovered gave out the
same writers' numbers.

**Fix.** Writers begin at a point that the ledger's id chooses, and groups after a gap of 128 to 639. A plan in which a number of
a group, a writer or a node has two meanings is refused. A random generation was ruled out: it has seven bits, and orders the
copies.

**Cost.** Each recovery adds that many dissolved groups to the map. Ledgers whose numbers do clash can't be joined.

**Test.** `successors::returning_nodes_bring_back_their_lock_holds_rules_revocations_and_groups` and
`successors::two_halves_that_were_each_recovered_keep_both_their_backups`.
