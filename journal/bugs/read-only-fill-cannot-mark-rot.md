# A fill with read-only keys couldn't mark a rotten pack

Found by an independent test of the mirror, by a model.

**How it showed.** Later pushes relied on the pack until a `check --mirror --read-data`.

**Cause.** The only record of rot was a note in the mirror.

**Fix.** From level 6 the fill records such packs in the ledger, and each push takes those for damaged.

**Test.** `a_push_learns_of_the_rotten_packs_of_a_fill_that_could_not_write_to_the_mirror`.
