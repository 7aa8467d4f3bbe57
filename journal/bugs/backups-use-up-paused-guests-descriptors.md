# Backups of a paused guest used up QEMU's descriptors

**Found by** an independent test of virtual machines, by a model.

**How it showed.** After some 120 backups of a paused guest with eight disks, through `--qmp`, all further ones failed.

**Cause.** QEMU 7.2 closes a descriptor that it was handed only while its guest runs.

**Fix.** A paused guest's QEMU is made the owner of each scratch file, and opens it by its path. One that can't, as in a chroot, is handed it as before, and there the bug stays.

**Test.** `faults::a_paused_guests_qemu_keeps_no_scratch_room`.
