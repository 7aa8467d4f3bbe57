# A paused guest with a snapshot of its memory was called migrated

**Found by** an independent test of virtual machines, by a model.

**How it showed.** Each backup was refused until the guest was resumed.

**Cause.** libvirt writes the memory by a migration to a file. QEMU then closes the images and stays in `postmigrate`, as after a real one.

**Fix.** If libvirt has no job for such a guest, and doesn't give a migration as the reason of its pause, it is read like a stopped guest. Nothing goes through its QEMU, and no image is written. A resume fails that backup.
QEMU alone doesn't tell where the memory went, so with `--qmp` the guest is still refused.

**Test.** `libvirt::a_paused_guest_whose_memory_was_written_to_a_file_is_saved_without_a_write`.
