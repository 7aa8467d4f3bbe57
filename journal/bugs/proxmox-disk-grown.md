# The first backup of a grown disk failed on Proxmox

**How it showed.** After a running guest's disk was grown, its next backup failed, and the one after that read all its disks whole.

**Cause.** QEMU grows a bitmap with its disk, so Proxmox reported it as reused, and exported only the marked blocks. The plug-in had dropped the sizes that Proxmox passes when it asks.

**Fix.** A token has its disk's size, and another size asks for a new bitmap.

**Test.** `platforms::proxmox::a_bitmap_is_reused_only_while_nothing_speaks_against_it`.
