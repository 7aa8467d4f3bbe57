# A ZFS replica kept old bytes

**Found by** an independent test of snapshots of volumes, by a model.

**How it showed.** A file was written through a mapping just before `zfs snapshot`. Backups of the replica kept its old bytes for good.

**Cause.** That snapshot had the new ctime with the old bytes, and the next had the new bytes under the same ctime.

**Fix.** No stamp counts on a dataset with `readonly=on`, so each backup reads all of it, unless it has `--trust-timestamps`. Spot checks now cover ZFS too.
The same fault after `zfs rollback`, or a receive into a writable dataset, has [its own fix](zfs-rollback-keeps-other-bytes.md).

**Test.** `what_changes_without_a_timestamp_is_read_again`, in `crates/cairn/tests/guest/zfs.rs`.
