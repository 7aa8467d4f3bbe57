# A ZFS volume was saved torn during a receive

**Found by** an independent test of hosts' backups, by a model.

**How it showed.** The backup exited 0 with the start of the old state and the end of the new.

**Cause.** `zfs receive` moves none of the device's counts of writes.

**Fix.** A ZFS volume is always read twice.

**Test.** `what_changes_without_a_timestamp_is_read_again`, in `crates/cairn/tests/guest/zfs.rs`.
