# A disk beneath a filter was read whole

**How it showed.** With libvirt's `copy_on_read`, a backup after a write of 4 KiB read the whole disk. An independent test, by a model, found it.

**Cause.** QEMU lists the image beneath a filter as a backing file, and each write moved that one's timestamp.

**Fix.** The backing chain begins beneath the filters.

**Test.** `a_disk_beneath_a_filter_is_read_by_its_changes`, in `crates/cairn/tests/vm/bitmaps.rs`.
