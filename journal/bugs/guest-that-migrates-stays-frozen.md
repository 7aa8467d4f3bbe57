# A guest that migrated during its freeze stayed frozen

**Found by** an independent test of guests under faults, by a model.

**How it showed.** `virsh migrate` began while the agent was freezing. The guest arrived frozen, and neither hypervisor thawed it or said so.

**Cause.** Only the hold barred a migration, and that comes after the freeze.

**Fix.** Cairn [bars migration before it freezes](../guests-that-move.md). That costs one more run of `qemu-img` for each guest with an agent.

**Test.** `a_writing_guest_is_saved_with_every_synced_file_and_is_always_thawed`, in `crates/cairn/tests/vm/booted.rs`.
