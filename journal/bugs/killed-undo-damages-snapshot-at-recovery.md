# A recovery carried out an undo that was killed

Found by an independent test of the known bugs, by a model.

**How it showed.** An undo was killed after it had stored its record, and a node went down with that. A purge freed the erased data. The next recovery took the record for the snapshot's newest, listed the erased names again and called the snapshot damaged.

**Cause.** Of two records of one snapshot the later counts, and nothing said whether it had been committed. A recovery with a copy of the ledger did the same.

**Fix.** From level 6, the ledger notes where an erasure stopped committing when it closes its writer. Every node keeps that with its note of the protections, and an adoption leaves the later records out.

The opposite, to believe only revisions that are noted as committed, was ruled out: a note that lags would undo a confirmed erasure. So a revision still takes effect if the ledger is lost before its lease has run out. That damages nothing, since collection waits for an open erasure.

**Test.** `a_revision_that_was_never_committed_is_not_adopted`.
