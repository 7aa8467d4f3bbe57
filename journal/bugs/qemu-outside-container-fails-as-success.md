# A backup from a container failed with "Success"

**Found by** an independent test of guests with unusual set-ups, by a model.

**How it showed.** Each `vm backup --qmp` from a namespace that can't see QEMU's process exited 1.

**Cause.** The socket's peer has the id zero there, which the library's type can't hold.

**Fix.** Cairn reads the plain structure. Without a process, a backing file with a relative path counts as changed.

**Test.** `the_backing_file_that_counts_is_the_one_that_qemu_has_open`, in `crates/cairn/tests/vm/bitmaps.rs`.
