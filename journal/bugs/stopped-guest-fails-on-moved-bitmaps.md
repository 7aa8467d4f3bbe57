# A stopped guest's backup failed on its own bitmap

**How it showed.** After an image was converted or flattened, its backup failed with "Bitmap doesn't satisfy the constraints". An independent test, by a model, found it.

**Cause.** Cairn's storage daemon kept the image open while `qemu-img` changed its bitmaps. It then looked for their list in a cluster that had been reused.

**Fix.** The daemon closes an image before anything changes it.

**Test.** `a_stopped_guests_image_that_was_converted_or_flattened_is_saved`, in `crates/cairn/tests/vm/libvirt.rs`.
