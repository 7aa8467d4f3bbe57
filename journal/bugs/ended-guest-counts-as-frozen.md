# A guest that ended while frozen counted as frozen

**How it showed.** Cairn said that a guest might still be frozen, though its QEMU had ended. An independent test, by a model, found it.

**Cause.** Only a running guest's thaw removed the note of a freeze.

**Fix.** The note goes when the guest is found stopped or gone, unless libvirt has saved its memory.

**Test.** `a_freeze_ends_with_its_qemu`, in `crates/cairn/tests/vm/faults.rs`.
