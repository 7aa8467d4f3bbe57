# A restore sets files aside

A restore over changed files took twice as long as one into an empty folder, and longer than rustic's. No file may go while some of the snapshot might be damaged, so 0.6.0 fetched
everything once to look for damage, and again to write it. [Later rules](accountable-restores.md) added a dry run before that, a comparison of each draft where the trial was skipped,
and two leases and four `fstatfs` for each replaced file. So the target was read up to three times, past the page cache, and the store twice.

Now there is one pass. It keeps what it replaces or deletes until it has read everything, and puts that back if it can't.

## What it gained

These are the host's processor seconds a GB on two cores, from one node into a tmpfs, with every byte of every file changed. Each is the median and range of three runs in turn.
The machine's load was over 100, so wall times say little. The new build lacks link-time optimisation, which 0.6.0 has.

| | Libraries and programs, 0.43 GB: empty | Changed | System files, 0.42 GB: empty | Changed |
|---|---|---|---|---|
| 0.6.0 | 3.8 (3.7-4.1) | 8.6 (8.3-9.1) | 9.3 (9.1-10.1) | 21.6 (19.2-22.0) |
| With the later rules | 4.5 (3.8-4.8) | 9.4 (8.7-10.8) | 10.5 (8.0-11.4) | 26.6 (26.4-27.1) |
| **Setting aside** | 4.1 (4.0-4.2) | **4.8** (4.2-5.2) | 10.6 (10.1-11.2) | **16.4** (15.1-18.8) |
| rustic | 5.2 (5.0-5.3) | 5.9 (5.4-6.0) | 13.3 (11.9-13.3) | 14.0 (13.3-14.5) |
| bupstash | 5.0 (4.0-5.4) | 5.9 (4.7-6.1) | 9.9 (9.7-11.3) | 13.8 (10.8-14.2) |
| restic | 6.8 (6.6-7.3) | 7.9 (7.0-8.4) | | |

Large files cost 1.15 times a restore into an empty folder. Small ones cost 1.54 times, and miss the goal of 1.2. Their profile is flat. Of all samples, removing the old files takes 5%,
the status calls 5%, reading and hashing the old bytes 4%, the second rename 4%, and the leases 2% besides their opens. The peers that are cheaper there keep no old file and ask for no lease.

The later rules cost most where little has changed, as the second comparison is then half of the work. These are 8,000 headers on ext4, in the same unit:

| | Empty | Unchanged | 1% changed | All changed |
|---|---|---|---|---|
| 0.6.0 | 9.7 | 7.2 | 12.4 | 29.8 |
| With the later rules | 9.6 | 11.3 | 12.3 | 30.6 |
| **Setting aside** | 10.7 | **6.2** | **6.4** | **19.8** |

With all changed, each of the three waited about five times as long as for an empty folder. That disk is mounted with `discard` and has no journal, and `rm` of those files alone takes one to two of the five seconds. We didn't trace the rest.

Two smaller changes came with it, and neither drops a check. A file with another size or time is read through the page cache, since it can't be kept. And once 4 MB of an old file
have had nothing to give, only two chunks of each 2 MB are compared until one matches. Reading and hashing such a file had been about a tenth of the profile. A chunk that was passed over is still looked for there if the store lacks it.

## Where the files go

Only the last was built.

| Option | Why not |
|---|---|
| One closed folder for each file system, with a log | Renames also fail at the borders of project quotas, subvolumes and encrypted folders. A backup or restore of a subfolder wouldn't see it. The log would need a sync before each batch of renames |
| Leave all drafts unnamed until the end | It needs no way back. But no file would have its name until the last had been fetched, and every draft would have to be remembered |
| **A closed folder in each folder that changes** | It costs a `mkdir` and a `rmdir` for each, and the folder's time must be set again |

A file's name in there has a hash of the inode, kind, size and time of the file that replaced it. So the rename writes the record, and putting back can tell a restored file from one that a program has changed since.
The inode is needed, as an old file may have the restored one's size and time. The folders above get empty closed folders, since the next restore doesn't enter what `--delete` had begun to empty.

A kill while the old files are being discarded mustn't let the next restore put back only a database's log. So each closed folder first gets the sticky bit, which takes no room on a full disk.
The topmost get it before anything is discarded, and it holds for all below.

An SQLite database goes back with all its logs or not at all. Empty records name the logs that the restore added, and the parts that were there before. Any other log that holds data was written after the kill.

## What isn't set aside

To put a file back where a restored folder now stands, a restore would have to remove a tree that programs may have added to. That case, shares, and a lack of room all take one way out:
everything is put back, and a trial and a direct pass follow. This wastes what was written so far. Carrying on after the trial would save that, but a pass may stop in the midst of a database.

A pass stops for room once a disk's free space has halved, and the old files hold more than is left. A quota shows only when a write fails, and root's may not, so a customer can be over their quota until the restore ends.

## Tests

`kills_damage_and_full_disks_at_any_step_lose_nothing` draws trees, options and damage, has `strace` kill the restore or refuse room at a drawn call, and kills the next restore too.
Its first version had `--seccomp-bpf`, and one kill in 40 seeds left files aside. The test's count of its own faults showed that.

Seed 111 left a closed folder that the next restore didn't find. The empty ones above could be missing in two ways: one had found no room, or they had been removed while one below had to stay.
Now the first stops the pass, and they stay for as long as any below does.
