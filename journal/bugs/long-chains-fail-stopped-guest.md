# A stopped guest with long chains was never saved

**Found by** an independent test of guests with unusual set-ups, by a model.

**How it showed.** With 40 external snapshots on each of three disks, each backup stalled for a minute and failed.

**Cause.** QEMU's answer was cut at the limit that is meant for a guest's agent, and its pieces were passed over.

**Fix.** A monitor's answers have no limit of length or depth.

**Test.** `a_stopped_guest_with_a_long_chain_is_saved`, in `crates/cairn/tests/vm/libvirt.rs`.
