# A dump of a damaged snapshot ruined a live disk

**How it showed.** An independent test of restores, by a model, found this. `dump` stopped at unseen rot, and left a volume half old and half new.

**Cause.** It wrote as it read.

**Fix.** Onto a block device it first checks the size and the snapshot's flaws, and reads everything once.

**Cost.** The data is fetched twice, unless `--despite-damage` is given. Damage that arises between the two readings still stops it halfway.

**Test.** `a_dump_that_would_stop_halfway_leaves_a_disk_as_it_is`, in `crates/cairn/tests/cluster/reading/sparing.rs`.
