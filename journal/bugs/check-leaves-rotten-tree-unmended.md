# A plain check of a mirror didn't have a rotten tree mended

**Found by** an independent test of the mirror, by a model.

**How it showed.** It named the folder and promised that the next push would mend it. No push did.

**Cause.** Only packs that were examined whole got a note.

**Fix.** The packs of the chunks that didn't open are read, named and noted.

**Test.** `mirror::damage::a_plain_check_that_meets_a_rotten_tree_has_the_next_push_mend_it`.
