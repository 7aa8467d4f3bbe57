# An interrupted take-over dropped a revocation

**How it showed.** Another filled cluster owned the mirror, and revoked a host just as a take-over committed. The take-over was killed, and the next push removed the note without a word.

**Cause.** Only the push that committed took the second look at the former owner's notes. To the next one, the mirror was already this cluster's.

**Fix.** The ledger hears of a take-over's push only after the second look has passed. A push that finds an own manifest which the ledger hasn't heard of, on top of another cluster's, repeats the look first.
So the news is now refused until it is repeated here or given up with `--anew`, as it is before the commit. It used to be named only once.

**Test.** `a_take_over_that_was_killed_after_its_commit_names_another_filled_clusters_revocation`.
