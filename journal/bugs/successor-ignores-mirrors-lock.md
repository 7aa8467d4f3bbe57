# Two ways round the guard on snapshots that a cluster never had

Scripts: `successor-ignores-mirrors-lock`, `reverted-node-expires-later-snapshots`. Found by an independent test of the
mirror's fixes, by a model.

**How it showed.** A successor's first push dropped a forgotten snapshot inside a lock that only that mirror knew of.
And a ledger that had gone back to an older image dated a later snapshot as forgotten, in a scheduled push before
`recover` was run.

**Cause.** The guard passed over forgotten rows, and looked only at a predecessor's manifest.

**Fix.** Every push checks the rows that aren't forgotten, and a successor's first push checks all. The ledger remembers
the last 131,072 snapshots that it let go, so a mirror that has missed more than those needs `--anew`.

**Test.** `mirror::successors::a_successor_does_not_cut_short_the_lock_of_a_forgotten_snapshot_that_it_never_had` and
`a_ledger_that_went_back_lets_no_later_snapshot_expire`.
