# Snapshots that can't harm their origins

Release 0.4.0 tested LVM with scripts in place of its tools. An independent test on real volumes, by a model, then found that a snapshot could take its origin's place, leave it frozen or
fill its pool, and that a job could save the wrong volume. Each came from something that the scripts didn't model: udev, the boot, systemd's kills, and names. The rule now is that
a snapshot costs the host nothing, and that the backup pays instead. [The guest](guest.md) tests it.

## Taking the origin's place

A snapshot has its origin's UUID. These were the options:

| Option | Verdict |
|---|---|
| Keep LVM's flag that skips a thin snapshot at boot | Taken, but not enough: udev's link still led to the snapshot during a job |
| A udev rule that sets `DM_UDEV_DISABLE_DISK_RULES_FLAG` | Taken. A job writes it to `/run`, so it needs no package. The package has it too, for thick snapshots at boot, which LVM can't skip |
| A lower `link_priority` | The link would still go to the snapshot whenever that came up first |
| A new UUID, by `tune2fs` or `xfs_admin` | Both need a checked or replayed file system, and the old UUID shows until they end |
| A read-only snapshot | Taken. Whatever else fails, nothing can be written there and then be deleted |

A read-only device can't replay a log. LVM freezes the file system for the snapshot, which leaves ext4 with nothing to replay. Cairn checks that in the superblock, and then mounts with `noload`. The first try had no such option, but kernels without the fix for Debian's bug 1108271
refuse a read-only device whose `orphan_file` isn't empty, and a database always has a deleted file open.
XFS writes all of its log back at a freeze, but marks it dirty so that the next mount frees unlinked files, and so it needs `norecovery`. It also refuses to change its quotas' state on a read-only device, so the origin's options for those are passed on.

**Leftovers of 0.4.0** are writable, and nothing records whether they were written to. ext4 has the time of its last mount, but that rests on the clock, and XFS has nothing of the kind. A search for late ctimes misses an overwrite before a power cut.
So the permission is the record: a writable snapshot is kept, unless it is still mounted where the job put it, which shows that no boot came between. That keeps some that were never used. They are few, since 0.4.0's next run removed those.

## A frozen origin

`KillMode=mixed` kills `lvcreate` once Cairn has died, perhaps with the origin suspended. `lvchange --refresh` before `lvremove` thaws it, and is kept for the case that `lvcreate` itself is killed. It is not enough for a root volume,
where the clean-up must first be read from the suspended disk, and systemd must make the unit's folders there. So under systemd each command that suspends a volume runs in a scope of its own. It holds a lock through its standard input,
the one descriptor that LVM doesn't close, and the clean-up waits for that.

## A full pool

Stopping the backup and then calling `lvremove` would be the plain way. But the backup may be waiting for the cluster or a hook with the snapshot open, and `lvremove` writes to `/etc/lvm`, which may lie in the full pool.
So a thread reads `dmsetup status` four times a second. At 95% it swaps the snapshot's table for one that fails every read, and tells the pool to delete it. LVM still lists the snapshot, so its number isn't reused, and `lvremove` accepts that it is gone.
It does the same if the pool would be full within eight more looks.

The first version had only the 95%, on the belief that a writer which outruns the looks merely waits, as the kernel holds its writes for a minute. Its test wrote at about 20 MB/s into a pool with 15 MB free, and in one run of eleven a write got EIO.
That came at the place where seven of eight traced runs show the pool out of room a second time, for a few milliseconds, after the snapshot was gone. The likely reason is that the origin's blocks still count as shared, so each first write takes a new block, and the old one is free only after a commit.
The kernel's log of the failing run wasn't kept, so the cause of the error itself isn't shown. Since that moment comes after the snapshot has gone, no watcher can prevent it, and the manual states the room that a pool needs. The test now demands that the pool is never out of room at all, from a writer that gives Cairn time to look.

The backup asks about each snapshot after its walk, and records a flaw. The errors of its reads would not do, as they name no cause. An ext4 is mounted with `errors=continue`, or a superblock that asks for a panic would get one from the snapshot.

Btrfs and ZFS free a snapshot's room only once its files are closed, so there the job stops instead, when `statvfs` shows under 5% free and under half of what the snapshot began with. A plain limit would leave a volume that is always 96% full with no backup at all.
Only the volumes of named paths are watched, since any user can fill a dataset below `/home` to its quota.

## A volume without a snapshot

A mount below a named path was already promised no more than a warning. A named path was promised a snapshot, so reading it live is a flaw: the backup exits with 3, and expires nothing that is whole.
A job that gets no snapshot at all still fails, since its setting is then most likely wrong.

dm-crypt on top of a logical volume stays without one. Its snapshot would need a second mapping with the same key, and LUKS2 keeps that in the kernel, where it can't be read back.
