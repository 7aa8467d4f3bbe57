# A plug-in for Proxmox VE

This was built and then taken out again before any release. The entry describes it as it was.

Proxmox freezes a guest, holds its disks and calls a *backup provider*, which is a Perl class. The manual had an outline of one, with a
`cairn backup --nbd` for each disk. That made a snapshot for each disk, split the series at a migration, and failed one backup after each
forgotten parent. The design below comes from reading the interface and its callers in `pve-storage`, `qemu-server`, `pve-container`,
`pve-manager` and Proxmox's patches to QEMU. No real Proxmox has run it. The tests have passed once on its real `PVE::Storage` and base classes,
with only the modules for its cluster stubbed. `CAIRN_PROXMOX_PERL` names their folders.

## The Perl decides nothing

Each call starts `cairn proxmox STORAGE`, writes one line of JSON, and reads log lines until the answer. The process stops when its input
closes, so a task that dies takes its backup or its mount with it. No value of Proxmox's reaches a command line but the storage's id and
the credential's path, which keeps Perl's taint mode out of the way.

## A bitmap that can't be checked

Under a reused bitmap, Proxmox's export has only the marked blocks. So there is no spot check, and no falling back to a whole reading.
Every doubt has to be found earlier, when Proxmox asks whether to reuse each bitmap.

| Where to keep what the bitmap counts from | Result |
|---|---|
| Nowhere: assume the newest snapshot | Wrong once that snapshot is forgotten, since the bitmap was cleared at it |
| In the node's cache | Lost at a migration, though the bitmap moves with the guest |
| **A token in `/etc/pve` and in the snapshot** | Chosen. The bitmap is reused only if that snapshot is the newest, is whole, opens with today's key and has the token |

A disk's token is removed before its bitmap is replaced, and a new one is written after the commit. If that write fails, the task fails,
and Proxmox keeps the bitmap's marks. A killed or interrupted backup keeps its tokens, so the next one reads only the changes.

**A token doesn't notice a rollback.** A snapshot with the guest's memory also holds its dirty bitmaps (`pbs-dirty-bitmap-savevm`). After a
rollback, Proxmox reports the old bitmap as reused, and it lacks everything that the rollback has undone. Nothing in the
interface shows this. The rollback does draw a new `vmgenid`, so each token carries a digest of that, of the guest's identity and of the disk's volume.
A guest without `vmgenid` gets no token while it has such a snapshot.

The 28 days are kept by a deadline in each token. A disk is read whole once its longest pause between backups would pass that deadline.
The deadline is drawn from the fourth week, or else a cluster that was first saved in one night would be read whole in one night for ever.

## Restores go through a mount

The interface says that a disk's source may be an NBD URI. Its caller runs `stat` on the path and then demands a file or a block device, so
`cairn serve-nbd` would fail on every real restore. The plug-in mounts the snapshot instead, which serves containers too.
`qemu-img convert` took 1.6 to 1.8 s from such a mount for a disk with 1 GiB of data, and `cairn vm restore` 1.2 to 1.6 s, on a busy machine.

## Containers

Proxmox runs the backup as the container's root, so that the ids come out as the container sees them. Whatever that user can read, a
process of a running container with the same id might too.

| Option | Result |
|---|---|
| Give that user the credential | It opens every guest's backups |
| Pipe `tar` from that user to root | One file for each container: no single files, and no deduplication of whole files |
| Translate the ids in the walk | Owners, ACLs and the root id in capabilities would each need code |
| **Read as the machine's root, inside a new user namespace with the container's ids** | Chosen. The kernel translates all three. The namespace belongs to root, and nothing else runs in it |

Each backup sees a new mount, so no timestamp is trusted and every file is read.

## Left out

- The interface asks providers to discard what they have read, which shrinks the fleecing image. A backup that loses its lease reads the
  disks again, and a discarded range can't be read. So the image holds all that the guest overwrites during the backup.
- Proxmox's notes can be edited, and a snapshot can't. A label holds the guest's name, which is Proxmox's default for notes.
- A listing decrypts all of the host's records, even for one guest.

## A fault of QEMU 7.2

The seeded test first restored a byte that the guest had written after the backup's moment. Through QEMU 7.2's `snapshot-access`, a read of
64 KiB gave the old bytes, and one of 512 KiB from the same offset gave the new ones. It happens when a read runs past the end of what
was copied, and `qemu-io` hides it by splitting its reads. Proxmox's interface needs QEMU 9.2, which wasn't tried. The test copies in
clusters of 2 MiB, as Proxmox does in 4 MiB, and the manual warns users of `--nbd`. `cairn vm backup` doesn't use that driver.
