# An erasure stored a neighbour's own patches whole

**How it showed.** An independent test, by a model, backed up two unrelated files of 4 MiB, `c1.sql` and `c2.sql`, 20 times, and erased the first. That stored 25.7 MiB of the second whole, and said that they had been patches on the erased data. No restore was wrong.

**Cause.** A base of such a neighbour counts as erased unless some snapshot shows it as the neighbour's own. Only whole chunks were counted as its own, but an earlier patch can be a base too.

**Fix.** The chunk of any region is the file's own, since a patch holds only bytes of its region.

**What stays.** A base from a version that has expired still counts as erased. The neighbour may have been missing from one expired snapshot, and have been patched against the erased file in the next, and nothing records that.

**Test.** `erasing::a_neighbours_patches_may_go_on_resting_on_its_own_earlier_ones`.
