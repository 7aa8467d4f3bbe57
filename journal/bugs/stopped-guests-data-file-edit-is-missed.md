# An edit of a stopped guest's data file was missed

**Found by** an independent test of guests with unusual set-ups, by a model.

**How it showed.** The flat file of a VMDK, or the data file of a qcow2 image, was edited. The backup read nothing, and kept the old bytes.

**Cause.** Only the image's own file was stamped.

**Fix.** Every file that QEMU names for the image is stamped, and a change to any has it read whole, whatever its bitmap says. Backing images are stamped likewise.

**Test.** `a_stopped_guests_data_file_that_was_edited_is_saved`, in `crates/cairn/tests/vm/libvirt.rs`.
