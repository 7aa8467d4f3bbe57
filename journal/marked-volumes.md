# One mark for a volume, in place of a watch for each folder

## The problem

A backup of a busy tree [watches every folder](guarded-folders.md). With inotify, each watch counted against a limit that the user's other programs share, so their calls could fail. Each also kept an inode of over a kilobyte
in the kernel, so a backup in 256 MiB could watch only 57,000 folders. The largest servers have millions.

## The options

| Option | Verdict |
|---|---|
| Watch only the folders that have changed | On a large tree each sweep meets a change in a folder without a watch, so none is sound |
| Make the inotify queue in a user namespace | The kernel also charges each watch to the namespace's owner. Not built |
| Make it as a user who runs nothing | It ends the crowding for root on every kernel, but not the pinned inodes. Built, for where a mark can't be had |
| fanotify marks on inodes | They pin inodes too, or vanish with them |
| **A fanotify mark on the file system, from the first disturbance until the walk ends** | Built |

## The design

A watch on a marked volume is a row of 20 bytes, found by a hash of the folder's handle. An event counts if one of its folders has a row. So guards, sweeps and their proof are the same for both kinds of watch (`walk/departures`).

Marks had been turned down because the kernel merges their events. It merges only those with the same process, folders, names and file, and never a rename with another kind (`fanotify_should_merge`). So only a repeat is lost,
and the order of a creation and a deletion. Since Linux 5.17 each event also names its file, and the rule needs neither:

- A file is a *mover* if it gets or loses a name, unless it leaves a folder that was listed under its watch, and wasn't a mover before.
- A mover spoils each sweep in which it has an event, until a look saves it, or its handle shows that it is new or has no name left.
- A folder that is made in a watched one is watched from its birth, so [short-lived folders](bugs/scratch-folders-fail-every-backup.md) spoil nothing.

Swaps and links need no cases of their own, as they do with inotify.

| Doubt | What happens |
|---|---|
| The queue overflows. It has the whole volume's events, so that comes sooner than with inotify | That sweep proves nothing, and the next visits every folder |
| The volume is unmounted, which ends its mark without an event | Each look ends by counting the marks. If one is missing, all rows go |
| Two volumes have one id, as clones do | The second gets inotify |
| A Btrfs subvolume, which the kernel refuses; ZFS, F2FS and overlays, which weren't tested | inotify |

The backup keeps no descriptor on a marked volume, so it holds up no `umount`.

Events for writes could have spared the [recheck](recheck.md) its look at every file. They miss mappings and `io_submit` while a file stays open, so they aren't used.

## A volume that changes without pause

The test that changes an XFS volume without pause took over 400 s unoptimised. There were two causes.

**The snapshot outgrew the tree.** Each look saves the new files of its moment, and keeps those that are deleted afterwards. The test's 500 files were nearly all new in each look, so after some 190 looks the snapshot had 60,000, and each
look built all their listings again. By then no file had existed throughout, so only the 20 fixed names could still be lost. From the moment that this is so, the test now gives those names 31 of 32 changes. Until then it is as it was.

**XFS sleeps when it is asked for an inode that is being freed or used again.** The changed test showed that: four looks took over a minute, with the walk in `xfs_iget`. Each short-lived file was opened by its handle to learn that it was gone,
and the queue filled again meanwhile. So on XFS the mark also asks for `FAN_DELETE_SELF`, which the kernel sends only once a file has no link left. Such a mover is forgotten without a call. That takes one more place in the
queue for each deleted file, so the other file systems do without it. The whole test then took from 17 s to just over a minute, by the number of its looks. With its two seeds side by side, three runs took 9, 12 and 23 s.

| Also tried | Result |
|---|---|
| The image in memory | The first seed still took over 40 s, so it wasn't the flushes |
| `FAN_DELETE_SELF` with the old test | Likewise |
| Stop reading the queue after a short read, which shows that it was empty | Kept, since it spares a call. It made no clear difference to the time |
| Quick looks take the listing's word that a saved name is gone | No clear difference. Dropped |
| Quick looks leave small new files to the recheck, like large ones | About 40 s for a seed. Dropped, since a copy would stay unsaved for longer |

## Where no fix can exist

A user without privileges can neither mark a volume nor count as another user. Whatever watch such a backup takes may be the one that another program of that user lacks, and without watches it can't prove a busy tree complete.
It takes half of the limit at most.
