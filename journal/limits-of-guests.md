# What no backup of a guest can promise

Each limit here has the reason why Cairn can't remove it, and its bound. Each script in `dev/open-bugs/cases` that is named here expects the failure.

## Changes that nothing shows

**A write that bypasses QEMU.** Take two images, one untouched and one with a block that was written past its running QEMU. Their bitmaps are the same, and so are their sizes. The guest's own writes move the timestamps of both.
Only the bytes differ, and any block may be the one, so only a full read is exact. The spot check finds it within 28 days if the job's hours allow, and `--force` at once. The backup that finds it exits 3.

**A disk that was shrunk and grown again, under `--marked-only`** (`marked-only-misses-regrown-disk`). With preallocation, its server gives the same size, bitmap and map of data as for an untouched disk, and forbids reading unmarked blocks.
Without the option, Proxmox's interface would need a full read each night. The error lasts until the next backup without a bitmap, which the manual asks for each month.

**Overwritten blocks under `--marked-only`** stay as long as their chunk is in use, since the rest of it can't be read from the disk. `--force` ends that.

## A guest that runs from an export

It loses its snapshot if the export is cut off for 15 leases while that is forgotten and collected (`silent-reader-loses-pin`). The cluster hears the same from a reader that is cut off and from one whose machine is gone.
If it waited for both, one crash would keep erased data for ever. A read then fails, and never gives wrong bytes. A hold keeps the snapshot without limit.

## QEMU's answers to any bitmap

A backup can skip a block only if a bitmap has stood on the disk since the last one. Cairn isn't running when someone reverts or migrates, and QEMU has no hook that would call it.
So only giving up bitmaps avoids these three, and [the options in between](bugs/bitmaps-get-in-qemus-way.md) don't. `cairn vm drop-bitmaps` beforehand avoids each, for one full read.

| Limit | It takes | Script |
|---|---|---|
| A revert to an internal snapshot is refused, and libvirt may leave the guest off | Any bitmap, even a disabled one | `bitmap-blocks-internal-snapshot` |
| The guest can't write after its migration is taken back | The capability `dirty-bitmaps`, which is off by default | `bitmap-keeps-guest-from-resuming` |
| QEMU crashes in post-copy | The same, and two disks | `bitmaps-crash-postcopy-migration` |

## Races inside QEMU 7.2

Each needs an event that Cairn doesn't send and can't delay, and each was brought about on a bare QEMU too.

| Limit | Why Cairn can't avoid it | Bound |
|---|---|---|
| A crash if a guest with an `iothread` is paused as its backup is aborted, or as a copy fails | Both the pause and `virsh domjobabort` come from outside, and a failed copy ends by itself | Stopping Cairn instead [never crashed it](io-threads.md#pauses) in 6,700 pauses. From QEMU 10.0 no such copy is made |
| A crash under plain `backup --nbd` of such a guest's own export | Any client's hang-up causes it, and NBD tells neither the server's version nor its threads | `cairn vm backup` never exports such a disk. QEMU 10.0 served 100 backups |
| A hang if the NBD server is stopped from outside while Cairn connects | Every connection has a handshake, and Cairn can't lock `virsh domjobabort` out | The handshakes at the start of each disk |

Cairn's own release for lack of scratch room could cause the hang too. That part had a fix: the keeper now closes its relay, and waits for QEMU to hang up, before it stops the server.

## A full scratch disk

Where no room can be reserved, as on ZFS and NFS, another program can fill the disk between two of the keeper's looks, and the guest's write fails (`unreserved-scratch-fails-guests-write`).
A look comes every 50 ms, and the backup is given up while 2 GiB are free, or a twentieth of a small disk. So it takes a writer that fills that much in one look and one release, or a quota that the free space doesn't show.

Newer releases of QEMU take `on-cbw-error` for `blockdev-backup`, and with `break-snapshot` let the guest's write through. **Passing it would trade a failed write for a wrong backup.**
In `block/copy-before-write.c`, the failure is only noted in the filter, which then copies nothing more, and only reads through a `snapshot-access` node are told. Cairn reads the scratch image, whose backing file is the live disk.
QEMU 7.2 has the same filter, with that option, as a node that can be added by hand. With a scratch image whose writes fail:

| Step | Result |
|---|---|
| The guest overwrites `A` with `B` | It succeeds |
| That block is read through the scratch image, as Cairn reads it | `B`, without an error |
| It is read through `snapshot-access` | An error |

A sound fix names the job's filter, and reads through a `snapshot-access` node above it before the backup commits. No QEMU that takes the parameter was at hand to test that, so it isn't built.
It would help only under `--qmp`, as libvirt starts its own jobs.
