# A recovery from a placement undid an undelete, and lost the usage

**How it showed.** An independent test, by a model, ran eight nodes with 51,800 snapshots. Four voters lost their ledgers, and the fifth returned with a
copy from between a `forget` and its `undelete`. `cairn recover` put that snapshot back in the trash without a word. Once `lost-ledger` was released,
`cairn gc` erased it. With all five ledgers lost, every host's usage was 0 B, a host over its quota could back up, and the command said that the old ledger
had listed 0 snapshots. 0.4.0 keeps all of that, since its other nodes have the whole ledger.

**Cause.** The successor took its remnant from the newest placement, and its whole inventory from the newest catalog, however old. The adoption charges for
a pack only if the inventory says whose it is.

**Fix.** If a placement is ahead of every catalog, its node is asked for its part of the inventory: the packs' uploaders, the rejected packs, and the dates of
garbage. What it knows to be purged leaves the inventory. It can't say what was undeleted, so the rest of the old trash is listed again, with its locks. To record
undeletes in the placement would be exact, but would add a stored table for a case that takes the loss of four voters. The command says how many snapshots
the placement knew.

**Tests.** In `dev/sim/tests/sim/placement.rs`, `a_recovery_from_an_old_catalog_and_a_later_placement_undoes_no_undelete` and
`a_recovery_without_any_voter_keeps_the_usage_that_quotas_count`.
