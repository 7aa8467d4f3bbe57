# A revert beneath a filter was missed

**Found by** an independent test of guests under faults, by a model.

**How it showed.** A qcow2 image beneath a `throttle` filter went back to an internal snapshot. The next backup kept the abandoned bytes.

**Cause.** The bitmap lay on the filter, so QEMU neither marked nor refused the revert.

**Fix.** The bitmap and the hold go on the first node beneath the filters. Such a disk is read whole once after the upgrade.

**Test.** `a_disk_beneath_a_filter_is_read_by_its_changes`, in `crates/cairn/tests/vm/bitmaps.rs`.
