# ext4's own writes overflowed a test's snapshot

**How it showed.** `a_thick_snapshot_that_overflows_is_named…` failed once. The job exited 1, since it couldn't read the new snapshot's superblock. The test's flood, which should overflow the snapshot, came only afterwards.

**Cause.** Up to five seconds after its first mount, ext4 zeroes its inode tables. A volume like the test's wrote 19 MiB by itself, and its snapshot has room for 4. The failed run's kernel log wasn't kept, so this cause is inferred.

**Fix.** The tests mount new ext4 volumes with `noinit_itable`, and the same volume then wrote nothing. No assertion changed. The product was right to fail the job.
