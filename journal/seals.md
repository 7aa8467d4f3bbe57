# Carrying stamps across a clean restart

## The problem

A crash can keep an overwrite and lose its ctime, so each new mount made a host read everything: 17 minutes for 500 GB at 500 MB/s.
[An earlier attempt](bugs/ext4-cut-after-note-is-trusted.md) took its note while the volume was mounted, and we concluded that no proof exists. One does, after the unmount.

## The proof

| What must hold | ext4 | XFS |
|---|---|---|
| The mount that ended is the one whose stamps we have | Its count of mounts is as noted at the start of the shutdown, and the kernel has logged no mount | The kernel has logged no mount since that note |
| It ended cleanly | It has a journal that needs no recovery, and no errors | The log ends with an unmount, and no mount has cleared the blocks ahead since |
| Nobody mounted it before this boot saw it | The superblock is the same, byte for byte | So are the superblock and the 2 MiB ahead of the log's head, which each mount rewrites |
| It has been mounted just once since | The count is one higher, and this mount is writable | The kernel has logged one mount |

The third look comes before `fsck`, from an early unit or from udev, whichever sees the device first.

**Devices that go.** Our first version sealed everything after the last unmount. By then systemd has closed a volume of dm-crypt, which so lost its seal.
One logical volume also lost its seal once, in about 30 restarts of volumes. LVM's `blk-availability` [unmounts and deactivates volumes beside the shutdown](bugs/slow-unmount-loses-seal.md).
Ordering our early unit after those would make a cycle on hosts with iSCSI, or with a key on another volume. So a further unit keeps each device open, and seals it as soon as it is unmounted.

**The root** is mounted before anything of ours runs. Its seal is written into it by the last hook of the shutdown, when no service is left and it is read-only and clean.
That takes a short writable remount. An older image of the root has no seal, and any other writable mount raises the count. XFS has no such count, so a root on XFS would
need code in the initramfs and a place for the seal on another volume. It is left out.

## What was rejected

| Idea | Why not |
|---|---|
| Only the count of mounts, for data volumes too | An image from the middle of the last mount has the same count, and is as after a crash |
| Only XFS's record of an unmount | A mount that crashes before its first write to the log leaves the record of the unmount before |
| Btrfs | A mount that overwrites a `+C` file and crashes leaves no trace |
| Carrying the record of writes | The service doesn't run during the unmount, `fsck` and the early boot, and the device's count starts again. Nothing would show a write in those gaps |

## What stays unseen

- A write to the unmounted device, as by `dd`, `debugfs` or `xfs_repair`. [Spot checks](spot-checks.md) bound that.
- XFS doesn't flush the blocks that a mount rewrites. If another system overwrites a file, never syncs, and loses its power, a disk's cache could keep that write and lose all 2 MiB from before it.
  The backup then has the file's last synced content.
- Another hook of the shutdown that overwrites a file of the root during the remount, if the power fails within that moment.
- Another machine that mounts a shared XFS in the seconds between our unmount and the seal, or between the check and our mount, and crashes.
- An XFS that is remounted read-only and then writable, takes an overwrite, and fails during the shutdown before its next write to the log, which is due within 30 s.
  Its log then still ends with the remount's record of an unmount. This follows from how the log works, and wasn't shown.

Each but the first needs a crash within seconds of something else that is rare. An independent test, by a model, met none of them, so 0.5.0 turned seals on.
A later one showed the first and the last two, and [they are now off by default](bugs/seal-hides-write-to-unmounted-disk.md).
