# An image passed without its data file or its parent

**Found by** an independent test of the known issues, by a model.

**How it showed.** A qcow2 image with its data file elsewhere, and a VMDK clone, were saved with exit 0. Neither opened after a restore.

**Cause.** Only the backing file in a qcow2 header was looked for.

**Fix.** So are its data file, and the parent and the extents of a VMDK.

**Test.** `a_plain_backup_names_a_thin_image_whenever_its_backing_file_is_left_out`, in `crates/cairn/tests/cluster/images.rs`.
