# A backup after a migration corrupted the guest's live disk

**Found by** an independent test of guests under faults, by a model.

**How it showed.** `vm backup --qmp` ran between a migration's end and the old QEMU's `quit`, on storage whose locks don't reach other machines. It exited 0. The guest's own image then had a wrong block, and `qemu-img check` found 63 errors.

**Cause.** Cairn never looked at QEMU's state. Its export made the old QEMU take the image back, and that one stored Cairn's bitmap by stale reference counts when it ended.

**Fix.** A QEMU that is migrating or has migrated is refused, at the start and again under the hold. See [the design](../guests-that-move.md). A paused guest whose memory was saved to a file looks the same, and is refused until it resumes.

**Test.** `a_qemu_that_awaits_its_guest_or_has_handed_it_over_is_refused`, in `crates/cairn/tests/vm/moving.rs`.
