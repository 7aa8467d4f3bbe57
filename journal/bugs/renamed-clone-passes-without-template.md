# A clone in a renamed folder passed without its template

**Found by** an independent test of the known issues, by a model.

**How it showed.** A clone's folder was renamed, and its template later excluded. The backup exited 0, and expiry dropped the template.

**Cause.** The clone was remembered by its path, but reused by its inode.

**Fix.** An unchanged file that has the name of a remembered image, under another path, has its first 4 KiB read.

**Test.** `a_plain_backup_names_a_thin_image_whenever_its_backing_file_is_left_out`, in `crates/cairn/tests/cluster/images.rs`.
