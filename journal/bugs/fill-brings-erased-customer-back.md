# A fill brought an erased customer back

Found by an independent test of the known bugs, by a model.

**How it showed.** The cluster was lost between an erasure and the next push. Every command exited 0.

**Cause.** The mirror learned of an erasure only by a push.

**Fix.** An erasure and its undo leave a note in each mirror, and a fill repeats what the notes leave in force. Pushing at once would have been simpler, but a push can take days. `erase` now waits up to 30 s for a mirror, and exits 3 if the watched one cannot be told.

**Test.** `a_fill_repeats_an_erasure_that_no_push_followed_unless_it_was_undone`.
