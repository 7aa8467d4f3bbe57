# Two erasures between two pushes stranded locked data

Found by an independent test of the mirror, by a model.

**How it showed.** In a filled cluster neither erasure could be undone, so no command gave files that a lock and a hold covered.

**Cause.** A push never sent a former version that the mirror lacked, and an undo followed only an unbroken chain.

**Fix.** A push sends each kept version that is later than one in the mirror. Where a link is missing all the same, an undo compares the trees, and offers the erasures as one.

**Test.** `two_erasures_between_two_pushes_can_be_undone_after_a_fill`.
