# A device that counts no writes hid a changed backing image

**Found by** an independent test of guests with unusual set-ups, by a model.

**How it showed.** A template lay on a device with `queue/iostats` at 0. After it was patched, the backup kept its old bytes.

**Cause.** The device's stamp is its count of writes, which stood still.

**Fix.** Such a device always counts as changed.

**Test.** `a_backing_device_that_was_written_to_is_read_again`, in `crates/cairn/tests/vm/bitmaps.rs`.
