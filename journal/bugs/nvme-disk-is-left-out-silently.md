# A drive that libvirt didn't know was left out without a word

**Found by** an independent test of guests with unusual set-ups, by a model.

**How it showed.** A guest had an NVMe disk under `<qemu:commandline>`. Its backup lacked that, and exited 0.

**Cause.** Drives that no `<disk>` claimed were dropped.

**Fix.** Each is a flaw unless it is skipped. A stopped guest's are found among the options in its definition.

**Test.** `a_drive_that_libvirt_doesnt_know_is_a_flaw_whether_the_guest_runs_or_not`, in `crates/cairn/tests/vm/stores.rs`.
