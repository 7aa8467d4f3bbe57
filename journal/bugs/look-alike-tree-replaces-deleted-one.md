# A tree that took a deleted one's place on a share was left out, with exit 0

The manual listed it as a limit.

**How it showed.** On a share without ctimes, `rm -r a; mv z a` ran after the turn of `a` and before that of `z`. Both had the same names, sizes and times. The snapshot had only the deleted bytes.

**Cause.** Deep below a changed folder, the recheck read again only the files that had been met twice. These were met once.

**Fix.** [The first recheck reads all that lies below such a folder](../recheck.md#trees-that-look-alike).

**Test.** `rechecking::a_tree_that_takes_a_deleted_ones_place_and_differs_only_in_its_bytes_is_saved`.
