# A silent libvirt passed for one without saved memory

Found by an independent test of guests, by a model. With libvirtd down, the restore of a sleeping guest exited 0, and the guest then woke on its old disk.

**Cause.** An error was mapped to "no".

**Fix.** The definition is withheld, with exit 3, unless libvirt says no or the machine has no `virsh`.

**Cost.** A machine that has `virsh` but no daemon gets exit 3. The files are restored all the same.

**Test.** `a_definition_is_withheld_while_libvirt_is_silent_but_not_on_a_machine_without_it`, in `vm/parts.rs`.
