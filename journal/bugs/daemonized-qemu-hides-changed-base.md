# A daemonized QEMU hid a changed backing file

**Found by** an independent test of guests with unusual set-ups, by a model.

**How it showed.** QEMU ran with `-daemonize` and a relative path. After the template was patched, the backup kept its old bytes.

**Cause.** Cairn looked in QEMU's current folder, found no file, and took it for one on the network.

**Fix.** Cairn stamps the file that QEMU has open, through its descriptor. A file that it can't find counts as changed, and costs a whole read each time.

**Test.** `the_backing_file_that_counts_is_the_one_that_qemu_has_open`, in `crates/cairn/tests/vm/bitmaps.rs`.
