# A restart of libvirt failed all later backups of a guest

**Found by** an independent test of guests under faults, by a model.

**How it showed.** libvirt was restarted as Cairn ended its hold. Every later backup failed with "NBD server already running".

**Cause.** libvirt forgot the half-ended backup, and Cairn asked only libvirt what there was to release.

**Fix.** A release also asks QEMU for nodes on the scratch images, and removes those with their jobs and the server.

**Test.** `a_hold_that_libvirt_has_forgotten_is_released`, in `crates/cairn/tests/vm/libvirt.rs`.
