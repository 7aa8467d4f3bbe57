# After a crash, a stopped guest's image passed for untouched

**Found by** an independent test of virtual machines, by a model.

**How it showed.** The hypervisor crashed before the image's new times were durable. The next backup read nothing, and kept the old bytes.

**Cause.** The stamp of an image, unlike that of a file, outlived its mount.

**Fix.** It includes the life of its volume. A stopped guest's raw image is read once after each restart.

**Test.** `libvirt::a_stopped_guests_stamp_counts_only_on_the_mount_where_it_was_taken`.
