# A fill turned a removal into a revocation

Found by an independent test of recoveries and fills, by a model.

**How it showed.** A host was removed between `init --mirror` and the fill. Its name's next holder got its keys.

**Cause.** The merge of hosts never set a removal.

**Fix.** From level 6 a fill takes over the removals of a later push.

**Test.** `a_host_that_is_removed_just_before_the_fill_leaves_no_keys_to_its_names_next_holder`.
