# A read-only removable disk failed its guest's backup

Found by an independent test of the fixes to guests, before their release, by a model.

**How it showed.** Each backup of such a running guest of libvirt exited 1 with "QEMU can't read the disk".

**Cause.** The list of drives had come to leave out whatever looks like a CD-ROM, also where the definition calls it a disk.

**Fix.** The list has every drive, and those who have no definition to go by leave these out.

**Test.** `libvirt::a_read_only_removable_disk_is_saved`.
