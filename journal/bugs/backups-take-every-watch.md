# Backups took all of a user's watches, and too much of the kernel's memory

An independent test, by a model, found both.

**How it showed.** Beside three backups of busy trees, 137 of another program's 316 calls for a watch failed. And under a limit of 256 MiB, the kernel killed the backup of a busy tree of 250,000 folders on a cold ext4, which 0.4.0 saved.

**Cause.** Each backup took half of the user's limit for itself, and the packaged units run two at once. Each watch also pins an inode, which is charged to the control group that read it.

**Fix.** The backups that use one cache share one half, in 128 parts that they claim with locks on the cache's folder. A backup has at most one watch for each 4 KiB of its limit on memory. If the kernel refuses it a watch, it gives half of its own back.

| Option | Why not |
|---|---|
| Claims that all caches share, on abstract sockets or a file in `/proc` | Any other user could hold them, and so leave root's backups without watches |
| Count the user's watches first | The kernel has no such count. It would take a search of `/proc`, and be out of date at once |
| `fanotify` marks, which root can have without a limit | They pin inodes too, and their events are merged, so the proof would have to be made again |

**The rest.** A program that needed more than the other half could still be refused. Root now [marks the volume, or counts its watches against another user](../marked-volumes.md). For other users no fix can exist, which the case
`watches-crowd-out-other-program` shows.

**Tests.** `backups_with_one_cache_have_one_allowance_between_them`, `the_backup_of_a_busy_volume_holds_none_of_its_inodes` and `roots_inotify_watches_leave_its_other_programs_all_of_theirs`.
