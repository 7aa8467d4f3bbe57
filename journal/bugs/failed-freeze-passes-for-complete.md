# A failed freeze passed for a complete backup

**Found by** an independent test of virtual machines, by a model.

**How it showed.** The backup exited 0, and only the hypervisor's log had a warning.

**Cause.** The failure was a notice, and no part of the snapshot.

**Fix.** It is a flaw of the guest's folder. A guest whose agent never freezes now exits 3 until it is mended or saved with `--no-freeze`.

**Test.** `booted::a_writing_guest_is_saved_with_every_synced_file_and_is_always_thawed`.
