# A dump to a device left old bytes where it should write zeros

Found by an independent test of users' reports, by a model. A second roll-back exited 0, with 768 wrong blocks.

**Cause.** The device was read through its page cache, which misses writes through a partition.

**Fix.** It is read directly, as a backup reads one.

**Test.** `a_dump_to_a_device_clears_what_its_cache_takes_for_zeros` in `host/backup/src/tests/trusting.rs`.
