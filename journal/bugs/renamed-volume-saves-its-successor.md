# A job saved another volume than the one that was mounted

Also: `crypt-name-saves-other-volume`, `luks-on-lvm-has-no-snapshot`, `idle-automount-gets-no-snapshot`. Found by an independent test on real volumes, by a model.

**How it showed.** After `lvrename`, a job failed, or saved the volume that had since got the old name, and exited 0. With dm-crypt's `/dev/mapper/data` it saved the first volume of a group called `data`.
dm-crypt on a logical volume was said not to be on LVM, and an idle automount to be on autofs.

**Cause.** The volume was judged by the table of mounts, which keeps the name that it was mounted by, and doesn't list what isn't mounted yet.

**Fix.** Automounters are woken first. The volume is found by the device number of the path, and the snapshot's origin is compared with its UUID before it is read. dm-crypt is named as the obstacle.

**Test.** `a_volume_is_found_by_its_device_and_never_by_a_name`, in the guest.
