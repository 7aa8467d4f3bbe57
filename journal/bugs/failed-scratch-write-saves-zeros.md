# A scratch disk that lost writes gave zeros in the backup

**Found by** an independent test of guests under faults, by a model.

**How it showed.** The scratch folder lay on an XFS whose thin pool was full. All 1,024 blocks that the guest overwrote during the backup were saved as zeros, with exit 0.

**Cause.** The copies failed at writeback and left the cache. QEMU is told never to flush a scratch image, and Cairn didn't either, so nobody heard of the error.

**Fix.** After the last read the keeper syncs each scratch file through its own descriptor, and an error fails the backup. Each file is [emptied first](scratch-sync-holds-guests.md), so its check writes no data.

**Test.** `a_scratch_disk_that_loses_a_write_fails_the_backup`, in `crates/cairn/tests/vm/faults.rs`.
