# A thin snapshot filled its pool, and failed the host's writes

Also: `full-snapshot-is-blamed-on-disk`. Found by an independent test on real volumes, by a model.

**How it showed.** A database rewrote its pages during a job. Its write hung for a minute and got ENOSPC, in a pool that wasn't overcommitted, and the job exited 0. When a thick snapshot overflowed, the job only reported I/O errors on the host's own paths.

**Cause.** Nothing looked at a snapshot after it was made.

**Fix.** A thin snapshot is [given up](../volume-snapshots.md#a-full-pool) when its pool is 95% full, or about to be full. After the walk, a snapshot that was given up or has overflowed is a flaw that names the cause.

**Tests.** `a_thin_snapshot_is_given_up_before_it_fails_the_hosts_writes` and `a_thick_snapshot_that_overflows_is_named_and_one_that_is_unmounted_is_not_taken_for_empty`, in the guest.
