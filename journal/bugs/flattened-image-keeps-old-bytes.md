# A flattened image kept old bytes

**Found by** an independent test of guests with unusual set-ups, by a model.

**How it showed.** A guest wrote, and got an external snapshot. The chain was flattened with `qemu-img convert --bitmaps` under the old name. The next backup read nothing, and lacked the write.

**Cause.** libvirt gives an overlay an empty bitmap of the trusted name. Only the digest of the chain exposed that, and it was the same again.

**Fix.** Each bitmap has a disabled *witness* beside it, which libvirt doesn't recreate, and is trusted only with that. A mark in the bitmap itself was rejected, since the guest's own write could set it again. The bitmaps of 0.5.0 have none, so each disk is read whole once after the upgrade. At first they were trusted, and an independent test showed the same bug with them (`old-parent-keeps-flattened-images-old-bytes`).

**Test.** `a_stopped_guests_image_that_was_converted_or_flattened_is_saved`, in `crates/cairn/tests/vm/libvirt.rs`.
