# What no backup of files can know

Each limit here has two histories that give a backup the same answers, though it should act differently in them.

## A copy into a snapshotted volume

A job reads one volume from its snapshot and another disk live. In one history, a file is copied from that disk to the volume after the snapshot, and removed before its turn. In the other it is deleted, and an unrelated file appears on the volume. Neither shows the file's content
to the backup any more. The copy has a new inode, new times and any name.

Listing the live disks before the snapshot shows that the file has left, but not why. A prototype tried three rules for exit 3 on 20 made-up nights without any move. In each, 50 of 500 session files were deleted, and 200 mails arrived on the volume.

| A file is named if it has left the live disk, and | False alarms | Misses |
|---|---|---|
| it can't be found | 20 of 20 | What comes after the listing |
| a new file on the volume has its size | 18 of 20 | The same |
| a new file has its name and size | 0 of 20 | The same, and every copy under another name, as of an upload |

The last rule would close only one spelling of the copy, and costs a second listing of every live disk and share. It wasn't built.

**Bound.** Only that snapshot lacks the file. A move that keeps the mtime [is named](bugs/move-into-snapshotted-volume-is-lost.md). A job whose disks are all read live has no such gap.

## A move that a FUSE program's cache hides

A file moves on the server into a folder that the backup has listed, and the program keeps answering for that folder from its own cache. The kernel has no call that empties such a cache, so every answer is the one that a deletion would give.

**Bound.** Only snapshots that are made before the cache expires lack the file.

## A write beneath a file system

A write to the device, mounted or not, changes nothing but those bytes. Only reading them tells, and reading all in each backup is `--force`.

**Bound.** The [spot check](spot-checks.md) finds it within 28 days, or later by as many days as `status` says. Without seals, the first backup after a restart reads everything. With them, a comparison ends or the seal lapses within five hours of the boot.

## A server's clock that returns to a tick

Two backups have seen a file's stamp. The clock is then set back to the tick of its ctime, and a write keeps its size. Its inode, size and times are those of a file that nobody touched.

**Bound.** It takes `--trust-timestamps`, and the spot check finds it.

## Hard links on a share

A server may make inode numbers up, and give one to several files. Two names with one number and different bytes are then either two such files, or one that changed between their turns. Its count of links is no surer than its numbers.

**Bound.** Each name is restored with bytes that it had during the backup. Only their link is lost, in that one snapshot.
