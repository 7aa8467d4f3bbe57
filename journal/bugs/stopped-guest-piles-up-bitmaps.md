# Forced backups of a stopped guest piled up bitmaps

**Found by** an independent test of guests under faults, by a model.

**How it showed.** Eight backups with `--force` left eight bitmaps in the image.

**Cause.** A backup without a parent removed none.

**Fix.** Adding a bitmap to a stopped guest's image removes all of the series' that this backup doesn't use. If a forced backup then fails, the next reads the disk whole.

**Test.** `a_stopped_guests_image_that_was_converted_or_flattened_is_saved`, in `crates/cairn/tests/vm/libvirt.rs`.
