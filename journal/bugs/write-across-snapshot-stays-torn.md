# A write across a snapshot of Btrfs stayed half saved

Found by an independent test of jobs, by a model. Later nights skipped the file, and exited 0.

**Cause.** Btrfs sets the ctime when a write begins, and a snapshot doesn't wait for it. Only direct writes were allowed for.

**Fix.** In a snapshot of Btrfs, a file that changed within the hour gets no stamp. A constant in the hash of privileges has every host read
everything once, which mends the stamps that are wrong already.

**Cost.** Such files are read again the next night.

**Test.** `a_snapshot_of_btrfs_is_saved_as_its_origin_and_removed_even_after_a_crash` in `cairn/tests/cluster/jobs/volumes.rs`.
