# A paused guest's QEMU kept its scratch room

**How it showed.** A benchmark of 20 paused guests, reached through QMP, filled its disk. After five guests every backup failed with "lacks room", though the scratch folder was empty.

**Cause.** Cairn hands QEMU each scratch image as a descriptor. QEMU 7.2 closes a removed descriptor only while its guest runs. So the deleted image lived on, with its reserve of 1 GiB.

**Fix.** A scratch image is truncated before it is deleted. QEMU still keeps one empty descriptor for each disk and backup, until the guest runs again.

**Test.** `a_paused_guests_qemu_keeps_no_scratch_room`, in `crates/cairn/tests/vm/faults.rs`.
