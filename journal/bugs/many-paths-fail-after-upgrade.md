# A job with many paths failed after its whole upload

Found by an independent test of upgrades, by a model. 60,000 paths saved at level 2, and at level 3 were refused at the commit.

**Cause.** A record of level 3 has each path twice, and in a long list zstd doesn't match the second copy. The check before the upload
assumed that it does.

**Fix.** If the record doesn't fit, the totals of the named paths with the fewest files are left out. They are only a cache: the next backup
counts them from the tree.

**Cost.** Such a job reads those paths' listings in its parent once more each night.

**Test.** `a_record_that_fits_with_its_paths_fits_with_their_totals_and_misses_none` in `host/series/src/tests/losing.rs`.

zstd's long matching wasn't tried: it would move the limit, and still not make the early check exact.
