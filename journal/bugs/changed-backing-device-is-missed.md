# Changes to a backing device were missed

**How it showed.** After a write to a block device that was a qcow2's backing image, or a guest's read-only disk, backups exited 0 with the old bytes. An independent test, by a model, found it.

**Cause.** No bitmap marks such writes. Files were judged by their timestamps, and devices by nothing.

**Fix.** Each local image that the guest only reads has a stamp. A device's is the kernel's count of written sectors, with the boot and the device that it belongs to. Other machines' writes stay unseen until the spot check.

**Test.** `a_backing_device_that_was_written_to_is_read_again`, in `crates/cairn/tests/vm/bitmaps.rs`.
