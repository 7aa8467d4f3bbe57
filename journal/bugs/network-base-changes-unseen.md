# A change to a backing image on the network went unseen

**Found by** an independent test of virtual machines, by a model.

**How it showed.** The image was changed on its server. The guest's next backup read nothing, and exited 0 with the old bytes.

**Cause.** An image that QEMU reads over a protocol had no stamp, and counted as unchanged. A shared block device was stamped by this machine's count of writes.

**Fix.** Both count as changed, as any file does that can't be stamped. NBD, iSCSI and the others tell QEMU of no time or version that could take a stamp's place.

**Cost.** Every backup reads such a disk in full. A disk that lies on the network or a SAN and has no backing image still goes by its bitmap.

**Test.** `bitmaps::a_backing_image_on_the_network_is_read_each_time`, and `stamps::a_volume_is_shared_if_a_disk_beneath_it_is`.
