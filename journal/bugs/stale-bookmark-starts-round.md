# A stale bookmark started a round that nobody had asked for

Scripts: `stale-bookmark-starts-round`. Found by an independent test of the core, by a model.

**How it showed.** A node that was down when a round ended began a whole round when it next led, outside `--collect-at`.

**Cause.** It went by its own bookmark, and started over when the others had none.

**Fix.** Such a job ends, and drops the bookmark, unless most nodes say that a round was interrupted.

**Test.** `collection::resumption::the_bookmark_of_a_round_that_has_ended_starts_no_other`.
