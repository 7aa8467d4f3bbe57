# A migrated guest's old QEMU gave a torn disk

**Found by** an independent test of guests under faults, by a model.

**How it showed.** A backup through the old QEMU exited 0. Its snapshot had a later write of the guest's, and lacked an earlier one.

**Cause.** That QEMU read the live image through stale tables.

**Fix.** [Such a QEMU is refused](backup-after-migration-corrupts-live-disk.md).

**Test.** `a_qemu_that_awaits_its_guest_or_has_handed_it_over_is_refused`, in `crates/cairn/tests/vm/moving.rs`.
