# A check kept every unreadable chunk in memory

It was on the list of known bugs (W8), from a reading of the code.

**Cause.** The chunks that were missing, silent or in lost packs, and the tree chunks above them, were kept in vectors and hash sets. While more nodes are down than the code
bears, that is every chunk of the store, at some 30 bytes each.

**Fix.** These sets spill to the scratch disk beyond 4 MiB each, as the check's other sets do (`check/src/chunk_set.rs`). Tracing them to files then costs a read of
that disk for each entry. What still grows is the list of bad packs, and the copies that were read and didn't open.

**Test.** `a_set_that_outgrows_its_memory_goes_to_disk_and_finds_all_its_ancestors`. No store large enough to show the growth was built.
