# A push read back all that was rewritten for wear

**How it showed.** In an independent test, by a model, a store of 79 MiB was pushed to its mirror, and one more backup ran while a node was down. After the next
round, a push of 2 MiB downloaded 80 MiB from the mirror. A forgotten backup and `gc --grace 0s` did the same. Without either, it downloaded nothing.

**Cause.** Packs that awaited the push weren't chosen for wear, but could still be chosen for being narrow or dead. The ledger notes only that some such pack
was retired, so the push doubts every copy made since the last one. Wear makes those up to 8% of the store in each round.

**Fix.** A round rewrites worn packs or retires unpushed ones, and never both (`collect/src/collection/unpushed.rs`). The unpushed ones wait, since a large fleet
nearly always has one, and wear would never get its turn. They don't wait in a round without worn packs, so a mirror that is seldom pushed to keeps no space from being freed.

**What remains.** Two rounds between two pushes can do one each. Closing that needs the ledger to record which round's copies came from unpushed uploads.
`two_rounds_between_two_pushes_cost_no_more_than_a_read_of_what_was_unpushed` is expected to fail.

**Test.** `worn_packs_are_not_read_back_whatever_else_their_round_could_retire`, in the simulation.
