# A restart beside a dead voter stopped the ledger

Found by an independent test of the known limits, by a model. Nothing was lost.

**How it showed.** One of three voters was dead, and another restarted. Two ran, but the ledger had no leader. The same held with two of five dead.

**Cause.** Call the dead voter A, the restarted one B, and the third C. In another history, A and B confirmed a backup that C never heard of, A died, and B came back from an earlier image.
C can't tell the two apart. We first took that for a proof that no fix exists, having tried only notes on B's own disk, which an image has too.

**Fix.** If B stops in order, it rules the other history out beforehand, by a pledge that C holds in memory, and a spare node takes A's seat at once. [The voters' seats](../voters-seats.md) has the design, and the case that is left.

**Tests.** `restarts::a_voter_rejoins_five_seconds_after_all_that_can_be_spared_have_gone` in the simulation, and `outages` in `cairn-raft`.
