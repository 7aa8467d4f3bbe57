# A disk for a guest's next start was left out

Found by an independent test of guests, by a model. After `virsh attach-disk --config`, the running guest's backup exited 0 with neither the disk nor a word of it.

**Cause.** Only the live definition was read.

**Fix.** The definition for the next start is read too. Its new disks are saved, and its other new stores are named. [A guest is more than its disks](../a-guest-is-more-than-disks.md) has the design.

**Cost.** One more question to libvirt for each running guest. Such a disk is read in full after each change, and twice while another program has it open.

**Test.** `a_disk_for_the_next_start_is_saved_and_restored_while_the_guest_runs`, in `vm/parts.rs`.
