# A stopped guest was saved without its UEFI variables

Found by an independent test of guests, by a model. With `<os firmware='efi'>`, each backup of the stopped guest lacked them, exited 0, and expired the snapshots that had them.

**Cause.** libvirt 9.0 names their file only while the guest runs, and Cairn took a missing `<nvram>` for no variables.

**Fix.** Cairn asks libvirt for its folder of variables, and takes the guest's file from there. A restore adds `<nvram>` to such a definition.

**Cost.** One more run of `virsh` for each such guest.

**Test.** `the_variables_of_a_firmware_that_libvirt_chooses_are_saved_while_the_guest_is_off`, in `vm/parts.rs`.
