# One last look at every saved file

The [search for moved files](moving-names.md) follows inodes. It counts a file that has no name any more as deleted. But `cp a b; rm a`, `mv` between disks and an editor's save all
carry a file's content to another inode, whose name may have had its turn. Version 0.4.0 guessed at those, and an independent test, by a model, got past each guess:

| The guess | What got past it |
|---|---|
| A finished copy has had its mtime set, within a day of the backup | Plain `cp`; a date within the backup's own time, on a share |
| A new version displaces a saved file through the third sweep | A file that dodged three |
| A server's clock has reached every time that was seen | A folder that was dated ahead |
| On a share, equal sizes and times mean the same file | Two such files that swap names |

## The rule

When the search ends, every file that existed at the start is saved or has been removed, and a copy is whole before its original is removed. So one look *after that* finds them all. It lists the folders that changed
and all of a server's, asks for each saved file's size and mtime, and reads what differs. Until then no new version displaces a saved file. A backup whose first look was undisturbed has no search, and no recheck.

What the recheck gives up may have moved elsewhere, so that is a setback, and a second search follows. A local file that has only grown is spared that. The recheck is owed again after any later setback, and
after any change to a server's folder, where a moved file can't be told from a written one. After eight setbacks the folders are named.

The recheck can be dodged like any look, and the search has left new versions and large new files to it. So if a name may have left a folder during it, the search goes on, and passes over only what was born
after the recheck began ([the bug](bugs/new-version-dodges-recheck.md)). Only a sweep from the recheck on can then prove that nothing is missing ([the bug](bugs/copy-dodges-every-look.md)).

| Option | Why not |
|---|---|
| Recheck in the first sweep | It saves a visit, but misses a file that dodges the first look and is copied later |
| Recheck in every sweep | A log is read up to eight times, and a status file is a setback in each |
| Recheck only files that had changed recently when they were saved | Far fewer calls, but it misses `cp` over an old file, and a copy that pauses |
| Recheck only if a name was seen to vanish | A name that goes before its folder is listed leaves only the folder's ctime, as a new name does |
| Recheck only files that grew | A copy may get its full size first |

None of those was built.

## The price

A backup with a search makes one more visit and a `stat` for each file, and reads each file that has changed since its turn again, [as a change of the saved version](bugs/recheck-reads-image-whole.md). One with a share always has a search. A file that is replaced all the time costs a second search, where it
used to cost three sweeps. Not timed with a release build. The unoptimised test that changes a tree without pause on ext4 went from 30 s to over 150 s for one seed, since its tree grows for as long as the backup lasts.

Of 3,000 files in 100 folders, with a log that grew every 10 ms, six backups in each case all exited 0, as those of 0.4.0 did. The `stat` calls of one more, with the new build unoptimised:

| Also changing | 0.4.0 | Now |
|---|---|---|
| Nothing | 3,307 | 3,315 |
| A folder of temporary files | 12,391 | 7,184 |
| That, and a status file that is replaced ten times a second | 22,850 | 8,355 |

The files had just been made, so 0.4.0 took each for a possible copy in every sweep. On an older tree it should make fewer calls than now; that was not measured.

## Why events don't guide it

On a busy tree the recheck is a second `stat` for each file, which about doubles the processor time. Root [has a mark on the volume](marked-volumes.md), so it could ask for write events too, and look only at those files.
That can't be made exact. A small program wrote to an open file under a mark for opening, access, modification, attributes and closing. On Linux 7.3, ext4, XFS and Btrfs gave the same answers:

| Step | The mtime moves, so the recheck sees it | Event |
|---|---|---|
| `pwrite` | Yes | `FAN_MODIFY` |
| A store to a shared mapping, and `msync` | Yes | None, as `fanotify(7)` warns |
| A direct write by `io_submit`, and `fsync` | Yes | None |
| `close`, while it is still mapped | | None |
| `munmap` after that | | `FAN_CLOSE_WRITE` |

So nothing tells of such a write while the file stays open. That is plain use: a database takes in a spooled file and deletes it, or QEMU mirrors a disk into an image of the same size, and the old one is removed.
Each way to find those open files fails. None was built.

| Option | Why not |
|---|---|
| Read the descriptors and mappings of all processes in `/proc` | That is itself a look that can be dodged, by `fork`, `dup2` or a descriptor in a socket. Nothing shows that it was, so there is no doubt to fall back on |
| `FAN_OPEN` | It misses what was opened before the mark, and doesn't tell writers from readers, who would fill the queue |
| Try a lease on each file | It costs more than the `stat`, and can fail another program's `open` |
| Recheck the large and the lately changed files too | It is a guess, like those above |
| Skip the recheck unless an old file lost its last name unread | That is exact, but on a hosting server one always has |

Links would need care too, since a write is reported only under the name by which the file was opened. `guarding::a_copy_that_is_written_through_a_mapping_or_a_link_elsewhere_is_saved_whole` holds both cases.

A source that could be exact is one beneath the file system's timestamps, such as the kernel's tracepoints for a new ctime. That wasn't tried.
Trimming gains little: with ten files to a folder, the first look makes one call for each file and about eight for each folder, and no function of ours takes over 2% of a still or a busy backup.

## Trees that look alike

On a share that numbers its inodes by path, a tree that takes a deleted one's place, with equal sizes and times throughout, differs only in its bytes. Any change to a folder could be that. So the first recheck reads again
all that lies below a folder which has changed during the backup. If that is the share's top, the whole share is read twice.

Doing so in every recheck would let one change an hour keep a backup of several hours from ever settling. It isn't needed. A tree that moves after the first recheck has begun was met in its old place by the sweep before, which makes
its files *twins* of those that it replaces. Later rechecks read only the twins, which a table of 2 MiB finds, and the files directly in a changed folder.

## Where no fix can exist

In both cases a harmless history gives the backup exactly the same answers, so it can neither find the file nor name the doubt without naming it in every such backup.

- **A cache inside a FUSE program** that outlasts the backup shows the file under neither name, and no folder as changed. So does a share that never had the file. Reading everything twice would get the same answers twice.
- **The last look is itself a look.** A file that is removed unread may have been copied over a saved one after that had its last turn. The backup sees a name go and, at most, another file change. It sees the same when a
  temporary file is deleted and a database is written, and the removed bytes are no longer there to compare. Each further recheck would catch one more copy in such a chain and miss the next, and on a working server none would be the last.

A volume's snapshot has neither.
