# election-hides-lost-commit

Found by an independent test of the core, by a model.

**How it showed.** All voters went back by one commit, a hold. The ledger didn't halt, and the held snapshot could be forgotten.

**Cause.** The restart's election reached the milestone's position before the two were compared.

**Fix.** A milestone (version 2) also names an entry's term and index. A log that contradicts it halts the ledger.

**Cost.** 0.3.0 passes such a milestone over.

**Test.** `old_copies::an_election_does_not_hide_one_lost_commit`.
