# A full scratch disk fails a guest's write where no room can be reserved

Open.

**Found by** an independent test of virtual machines, by a model.

**How it shows.** The scratch folder lies on ZFS or NFS. Another program fills that disk between two of the keeper's looks, and the guest's write fails.

**Cause.** QEMU fails a write whose old bytes it can't copy, and `fallocate` reserves nothing there.

| Option | Why not |
|---|---|
| Have QEMU give the backup up, by `on-cbw-error` | QEMU 7.2 refuses that parameter of `blockdev-backup`, and libvirt 9.0 doesn't pass it on. Where QEMU has it, it would [save wrong bytes](../limits-of-guests.md#a-full-scratch-disk) |
| Write zeros ahead of the image's end | ZFS takes new room for each overwrite, also beneath NFS |
| Refuse such a folder | A hypervisor that has only ZFS could save no running guest |

**Test.** The script `unreserved-scratch-fails-guests-write` expects the failure.
