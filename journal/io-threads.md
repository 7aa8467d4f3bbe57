# Saving a disk that has an I/O thread

## The problem

QEMU 7.2's NBD server [crashes beside an I/O thread](bugs/backup-crashes-guest-with-io-thread.md), in three ways. Such disks are common, and Cairn refused them.
A client of an export runs in the disk's thread, while the server's lists and its draining belong to the main one, and no lock joins them.

## The options

| Option | Verdict |
|---|---|
| The export's `iothread` or `fixed-iothread` | The first can't move a disk that its device holds. The second keeps the client in the thread, which is the trouble |
| An export through FUSE or vhost-user | Neither has bitmaps. QEMU's user may not mount under libvirt |
| An external snapshot, read from outside and then committed | The guest's own writes would lie in Cairn's scratch folder |
| One push of all marked blocks with `blockdev-backup` | A first backup needs scratch room for the whole disk. Unmarked blocks can't be read, so no spot check, no check for a cut, and any doubt fails the backup |
| **Push what the backup asks for, a GiB of the disk at a time** | Chosen. The hold, the bitmaps and every check stay as they are |

QMP can't set a bitmap's bits, but a write can. So the backup zeroes the wanted blocks in an export of the stage, and that bitmap is merged into the job's. The stage's file is open twice, and only the job's node moves to the thread.
The job must report at least as many bytes as were asked for.

No job may read the view, which is the hold's target, so a node goes above it. Adding `raw`, `copy-on-read`, `compress` or `preallocate` there aborts QEMU 7.2 at once, on a lock that it doesn't hold. `blkdebug` without rules doesn't.

**Cost.** QEMU copies 64 KiB at least, so a lone block is read 16 times over. What the guest overwrites during a copy is [copied again](bugs/zeroed-block-overtakes-backup.md).
The stage has no map of the disk's zeros, so the check for a cut takes a job for each GiB after the last data: 3 to 5 s for an empty disk of 100 GiB, and 2.5 to 12 s of QEMU's processor.

## The threshold

It was 9.0, untested. No package of 8 or 9 was at hand, so it is now 10.0, which was tested.

## Pauses

A pause moves the disk to the main thread, and QEMU 7.2 runs a job's end in the middle of that move. The first version crashed so after some 140 backups, in a test that paused the guest several times a second.
Its guest is a boot sector that writes a counter all over the disk, so each snapshot can be checked to be of one moment. A script then sent the bare commands, beside about 40 pauses a second:

| Commands | Outcome |
|---|---|
| Copies that finalize themselves | A crash at the 8th pause |
| Copies that are cancelled | At the 13th |
| The hold is cancelled during a copy | At the 23rd |
| **Copies that are waited for and finalized by command,** on virtio-blk, on SCSI and on a slow disk | None in 10,000 copies and 6,700 pauses |
| The hold alone | None in 11,500 holds and 4,300 pauses |

So a release waits for the copy, which is a GiB at most. `virsh domjobabort` doesn't wait, and a copy that fails ends by itself. Either can still meet a pause at that very instant.
An export with `fixed-iothread` and no client forbids the move, and survived 431 pauses of the third row. It can't be made while the guest is paused, and isn't used.
QEMU 10.0 served 100 backups directly, with 408 pauses.
