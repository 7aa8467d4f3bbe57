# A shared disk was saved torn if its guest was stopped or only read it

**Found by** an independent test of virtual machines, by a model.

**How it showed.** Another hypervisor wrote to the disk during the backup, which exited 0.

**Cause.** A device's stamp counts only this machine's writes. And a read-only disk was never asked whether it is shared.

**Fix.** Both are read twice, and a stopped guest's device past the page cache. That doubles what is read of such devices.

**Test.** `libvirt::a_stopped_guests_device_is_read_twice_and_past_this_machines_cache` and `bitmaps::a_shared_disk_is_read_twice_though_this_guest_only_reads_it`.
