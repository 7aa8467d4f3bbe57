# A crash of libvirt left a guest held

**Found by** an independent test of guests under faults, by a model.

**How it showed.** libvirt was killed as it began the backup. QEMU went on copying with nobody watching the room, and all later backups failed.

**Cause.** libvirt came back with a job that it can neither describe nor end, even after another restart. Cairn's release began by asking for that description.

**Fix.** Cairn [releases through QEMU](libvirt-restart-fails-all-later-backups.md), and in that state also holds the disks through QEMU's monitor, as with `--qmp`. `virsh` tells of the state only by its message. The guest can't migrate until it is restarted, as libvirt keeps its job.

**Test.** `a_hold_that_libvirt_has_forgotten_is_released`, in `crates/cairn/tests/vm/libvirt.rs`.
