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

## Where no fix can exist

A user without privileges can neither mark a volume nor count as another user. Whatever watch such a backup takes may be the one that another program of that user lacks, and without watches it can't prove a busy tree complete.
It takes half of the limit at most.
