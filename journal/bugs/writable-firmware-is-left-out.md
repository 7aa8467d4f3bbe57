# A guest's firmware, kernel and internal snapshots were dropped without a word

Found by an independent test of guests, by a model. In `writable-firmware-is-left-out` and `writable-firmware-is-left-out-silently`, a flash image with the guest's UEFI variables was neither saved nor named.
In `guests-kernel-is-left-out` the same went for a `<kernel>` and an `<initrd>`, so the restored guest couldn't start. In `guests-internal-snapshots-are-left-out`, nothing said that those were gone.

**Cause.** Of `<os>`, only `<nvram>` was read, and nobody asked QEMU for an image's snapshots.

**Fix.** These files are saved, and the restored definition names them. The snapshot lists the internal snapshots, and a restore names them. Exit 3 for those would be an alarm on every night.

**Cost.** Each backup reads the kernel and the initrd.

**Test.** `a_writable_firmware_and_the_files_that_a_guest_boots_come_back` and `a_restore_names_the_internal_snapshots_that_it_lacks`, in `vm/parts.rs`.
