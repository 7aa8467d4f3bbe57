# `recover --anew` can't take back an old majority that was drained

Scripts: `anew-skips-drained-old-majority`. Found by an independent test of the cluster under cuts, by a model.

**How it showed.** Three voters behind a cut confirmed a backup, while the admin recovered the rest and drained the three. Afterwards
`recover --anew` listed that snapshot as damaged for good, though all its shards were on nodes that answered.

**Cause.** The plan merged the removed nodes' ledger, but kept them removed, and so left out their shards.

**Fix.** A removed node becomes a member again if it answers with a predecessor's ledger that has gone on since. The first version asked
all removed nodes and took them back by itself. That would have let a stolen node return unasked, so the command now refuses, and
says which to name with `--node`.

**Test.** `an_old_majority_that_was_drained_behind_a_cut_is_taken_back_with_its_backups`.

**What the first fix missed.** `anew-skips-restarted-drained-followers`, from an independent test of it, by a model: a node that doesn't vote
remembers no ledger after a restart, so only voters were taken back. Now every member of the ledger that went on is, and the test has such nodes.
