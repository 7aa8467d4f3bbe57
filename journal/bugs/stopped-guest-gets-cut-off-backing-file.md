# A stopped guest's backup held a backing file that its definition cut off

**Found by** an independent test of guests with unusual set-ups, by a model.

**How it showed.** An uploaded image's header named another file of the hypervisor, and the definition had `<backingStore/>`. The saved disk held that file, which a restore would hand to the guest.

**Cause.** Cairn dropped the empty element, so QEMU followed the header.

**Fix.** The chain ends where the definition ends it.

**Test.** `a_stopped_guest_gets_no_file_that_its_definition_cuts_off`, in `crates/cairn/tests/vm/stores.rs`.
