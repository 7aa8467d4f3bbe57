# Backups of a paused guest used up QEMU's descriptors

**Found by** an independent test of virtual machines, by a model.

**How it showed.** After some 120 backups of a paused guest with eight disks, through `--qmp`, all further ones failed.

**Cause.** QEMU 7.2 closes a descriptor that it was handed only while its guest runs.

**Fix.** A paused guest's QEMU is made the owner of each scratch file, and opens it by its path. One that can't, as in a chroot, is handed it as before, until `query-fdsets` shows 64 that it has kept. The guest is then refused.
Refusing it at once would leave its last writes before the pause unsaved, and would also hit a QEMU that does close them.

**Tests.** `faults::a_paused_guests_qemu_keeps_no_scratch_room` and `faults::backups_of_a_paused_guest_strand_only_so_many_descriptors`.
