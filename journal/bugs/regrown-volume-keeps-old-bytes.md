# A volume that was shrunk and grown back kept old bytes

**Found by** an independent test of guests under faults, by a model.

**How it showed.** A running guest's block device was shrunk and given its size back. Later backups lacked what had been written past the cut.

**Cause.** QEMU drops the marks past a cut. Cairn noticed a cut by the data that it loses, but a volume keeps its bytes.

**Fix.** On a disk that is neither a file nor qcow2, the bitmap's [witness](flattened-image-keeps-old-bytes.md) marks the last block, and any cut drops that mark. No command sets a bit, so Cairn writes to an empty node of the same size and merges its bitmap. If that fails, the disk is read whole.

**Test.** `a_volume_that_was_shrunk_and_has_kept_its_bytes_is_read_again`, in `crates/cairn/tests/vm/bitmaps.rs`.
