# A restore destroys only what it can account for

Release 0.6.0 had eight known ways in which a restore lost data. Most came from a fix that guessed when destroying was safe, and each guess had a case that it missed.
The rule now is that in doubt a restore leaves the file, and says so. A wrong answer then costs a failure with a next step, and no data.

## Damage

The dry run below has since given way to [setting files aside](setting-aside.md).

The target may hold the last copy of a damaged file under another name. Looking for the missing bytes failed on any copy that was compressed. Now any damage stops all replacing, as it
already stopped deleting. That option was rejected once, since all that can be read must come back, and `--despite-damage` answers that.

| When the trial runs | Cost |
|---|---|
| Always | A prototype took 1.38 to 1.47 s for 20,000 unchanged files, against 0.79 to 0.88 s, and 1.4 to 1.7 s either way with 200 changed. But a restore into an existing empty folder, or one that resumes, fetches everything twice |
| If sizes or times differ | That is a guess |
| **If a dry run finds bytes that would go** | The target is compared twice, as in the prototype, and a part of it a third time. Nothing is fetched twice unless something is replaced |

A single file needs no trial, since a damaged one never takes its own name. A restore with an undo point needs none, since the point holds what goes.

A file may come or change after the dry run has found nothing. Its change time can't tell, since the restore's own renames move that for a file with several names, and a share has another
clock. So a restore that skipped its trial deletes nothing, and replaces a file only if the draft has the same bytes. That costs one more comparison where only attributes differ.

## Symlinks at named folders

The record has a hash of the path and the real end of each link that the backup followed. The path alone would trust a link that has since been pointed at other data. We first hashed the
link's text, which missed a second link on the way, as `current` is in many deployments. A hash needs no revising
in an erasure. The cost is that older snapshots have no such record, so a rollback through a linked `/var/www` must name the real folder.

Below a named path the snapshot had a real folder, so a link on the way to a `--path` is always new. It may be a folder that has moved, but nothing shows that.

## SQLite

| Option | Why not |
|---|---|
| Leave every folder that has an open file | It misses a closed database, and one log blocks a site's restore |
| Decide in a pass beforehand, and move the logs then | The database would lack its log for the whole restore, and for good if its draft failed. A program may also open it in between |
| Hold the drafts until the folder is closed | We built this first. Thirty databases of 10 MB then didn't fit in 200 MB of free space, and none was restored |
| **Hold the drafts until the walk has passed the name of the last log** | All parts are known then, and are renamed within a few calls. It needs no further walk |

A database whose bytes are unchanged still counts as restored, so a later log beside it makes way. With an undo point that log is removed and not renamed, since the point holds it,
and the undo then has no new name to account for. The point also holds the parts that the restore didn't touch, because an old log mustn't return to a database that has moved on, and is of no use without its own.

No call renames two files at once. So the old logs leave first, then the database is replaced, and the new logs come last. A kill may leave a database without its log, but never beside another's.

Where the target had no database, the parts get their names in any order. A second run that may not overwrite compares the parts that are there, and adds the rest if they have the snapshot's bytes and times.
A checkpoint would have moved the database's time. A commit that removes a `-journal` doesn't, so a missing one is a failure and isn't added.

## Files in use

Every restore now asks for a lease, which takes `CAP_LEASE` for another user's file. Merely leaving such files would fail every rollback in a container. `/proc/*/fd` misses mappings and other
namespaces, and so can't say no. Asking as the file's owner can.

The file that is judged must first leave its name, or a writer could come after the answer. Under a draft's name, a kill would have it removed later. Under a plain name beside it, every killed
restore would leave litter for good. So the name holds checksums of the kind, size and time of the two files that are expected there, and only those are tidied away.

## What no restore can do

NFS 3 keeps no record of open files, and a lease on any share tells only of this machine. Keeping the old inode would only put the loss off, and refusing would end all restores over files
there. So the command names each file that it replaces on a share. A customer's task has one note instead, since every task would otherwise end as `incomplete`.

A server may also make inode numbers up, so a backup can't call it a flaw when two names with one number differ. The restore names such a pair.
