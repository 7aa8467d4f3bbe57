# A ledger that went back could overtake the note of a purge

Scripts: `old-ledger-overtakes-note-of-purge`. Found by an independent test of recovery, by a model.

**How it showed.** Every copy of the ledger went back to just before a purge. After `recover` the purged snapshot was listed again, and damaged.

**Cause.** A node's [note of purged snapshots](stale-copy-revives-purged-snapshot.md) counted only if its position was beyond the copy's, and the old ledger went on committing elections.
At a start, the node then replaced its note with the shorter list.

**Fix.** The note names its ledger. For that ledger it counts at any position, and only grows.

**Test.** `successors::a_ledger_that_went_back_and_has_passed_the_position_of_a_purge_does_not_bring_the_snapshot_back`.

**Not chosen.** Taking any note of the same generation. Two halves that were each recovered share one, and one half's purge must not void the other's hold.
