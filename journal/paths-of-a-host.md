# A host's paths, on inputs that nobody tuned to

Many fixes since 0.7.0 touched backups and restores, and none had been timed. **One was quadratic:** a snapshot of 20,000 named paths restored in three times as long as with 0.7.0.
That is mended, and such a restore is now faster than it was in 0.7.0. **Twice the fastest peer's speed is still missed** by nearly every restore.

## Method

One node and its store were in memory, and the files on ext4 on a loop device. Clients had four cores, which they shared with the node. The machine's load was 50 to 350 on 32 cores, so
wall times drift by a factor of two between runs. Compare only within a row, and prefer processor time. The peers are restic 0.18 and rustic 0.11 on a local folder, and a sync follows each restore.
"Before" is `4c3fa348`, which like "after" was built without link-time optimisation. Each tree but the list was compared with its source after its last restore.

| Input | What it is |
|---|---|
| Small | 41,000 files of Rust crates in 7,300 folders, 620 MB |
| List | Every second one of those, by `--files-from`. rustic takes no such list |
| Deep | 9,600 files in 60 chains of 80 folders |
| Databases | 2,000 SQLite databases with their logs, in 500 folders |
| Random, real | One file of 512 MiB: noise, and an archive of libraries |

A script took these figures. `cairn-lab data-paths --parts list,deep,flat,databases` now has inputs of the same shapes.

## What changed

Cells are wall seconds, with the client's processor seconds after them. These are medians of two runs in turns for the list, and of three for the rest.

| | 0.7.0 | Before | After | The peer |
|---|---|---|---|---|
| List: a first backup | 3.1; 4.7 | 3.3; 5.1 | 3.0; 4.8 | 7.2; 10.2, restic |
| Unchanged | 2.9; 3.0 | 3.5; 3.5 | 2.5; 2.6 | 2.5; 2.9 |
| A restore | 4.1; 5.0 | 11.9; 11.5 | **2.7; 3.3** | 6.5; 5.5 |
| Over unchanged files | 5.5; 6.3 | 11.5; 11.6 | **1.9; 2.4** | 3.5; 3.0 |
| Over changed files | 8.1; 11.0 | 15.1; 16.3 | **4.4; 6.9** | 4.9; 4.3 |
| A dump | 1.9; 2.1 | 2.4; 2.5 | 1.3; 1.4 | 3.8; 3.7 |
| Deep: over changed files | | 4.1 (3.6-4.3); 4.7 | 3.0 (2.2-3.0); 4.8 | 1.6; 1.5, rustic |
| Databases: over changed files | | 1.7 (1.65-1.71); 2.1 | 1.4 (1.30-1.46); 2.1 | 0.9; 1.4, rustic |
| A restore of 2,000 `--path`s in one folder, once | 22; 17 | 12; 15 | **3.9; 2.4** | |
| A restore of 3,000 homes with 1,500 bind mounts, once | 26; 14 | 4.9; 4.5 | 2.8; 2.8 | |

The shares below are from profiles. The changes were timed together, though each of the last three has rows of its own above.

| Cause | Its share | Change |
|---|---|---|
| Each folder went through all named paths, to see whether it needs a claim | 31% of the list's restore | They are sorted, and filed by folder |
| The record was decoded by each function that wanted a field of it. Its paths are sequences, which postbag reads a byte at a time | 20% of it, and 58% of the dump | A pinned snapshot keeps what it has decoded, and a backup's pass decodes its parent's record less often |
| `latest` decoded every record of the host, also other jobs' | 1.5 s of any restore on a host with three such snapshots | It reads only the job's name, and one record of each other series |
| Each named path was resolved from the target, for symlinks | 1.9 million system calls | One `stat` for each new name shows that there is none |
| Each ancestor of each path was looked up, twice in judging losses and once for links | A fifth of the unchanged backup | One pass in sorted order |
| Lookups that began together each read every listing on their way, and views were judged one by one | The rows with `--path` and with mounts | They share a read, and 16 views are judged at once |
| One lock was held while a closed folder was made and all folders above were asked for claims | Deep | A lock for each folder, of 31 |
| One thread swapped all databases | 37% of their processor time | Folders are dealt to the threads |

## What didn't change

These are single runs. The first three columns are of one series, and the last two of another on a busier machine.

| Processor seconds, or wall; processor | 0.6.0 | 0.7.0 | Before | After | rustic |
|---|---|---|---|---|---|
| Small: a first backup | 5.1 | 5.4 | 4.4 | 4.2; 8.0 | 10.4; 17.7 |
| Unchanged | 0.37 | 0.39 | 0.51 | 0.53; 0.58 | 2.1; 2.5 |
| A restore | 4.6 | 6.9 | 6.6 | 4.2; 5.8 | 7.6; 6.1 |
| Over unchanged files | 3.6 | 8.4 | 3.6 | 2.9; 3.4 | 2.4; 2.0 |
| Over changed files | 16.8 | 16.1 | 13.6 | 8.1; 11.3 | 5.6; 5.6 |
| A dump | 2.8 | 1.8 | 2.0 | 1.9; 2.4 | 2.7; 2.3 |
| Random: a first backup | 2.1 | 2.5 | 3.7 | 1.7; 2.0 | 2.9; 4.7 |
| A restore | 1.5 | 1.6 | 2.1 | 1.3; 1.4 | 1.2; 1.7 |
| Over unchanged files | 0.61 | 0.44 | 0.51 | 0.50; 0.59 | 0.04; 0.01 |
| Over changed files | 2.3 | 2.8 | 1.9 | 1.4; 1.7 | 1.5; 1.7 |
| A dump | 1.6 | 1.5 | 1.1 | 1.0; 1.1 | 1.6; 1.4 |
| Real: a first backup | 4.6 | 4.7 | 4.9 | 2.1; 3.9 | 3.4; 6.7 |
| A restore | 1.5 | 1.9 | 2.6 | 1.2; 1.6 | 0.9; 1.5 |
| Over changed files | 2.1 | 2.5 | 3.2 | 1.2; 1.9 | 1.6; 1.7 |
| A dump | 1.4 | 1.2 | 1.9 | 0.8; 1.3 | 1.7; 1.6 |

No change here concerns large files, so their differences show the noise. restic took longer than rustic in nearly every row.
An unchanged small tree with warm caches takes 0.35 s for 0.25, since the scan reads the inodes of the whole volume.
The hour of 250,000 files (`cairn-lab hour`) took 0.26 to 0.64 s before these changes, still or in use, against 4 to 23 s with 0.7.0. Undo points weren't timed.

## What stands in the way

- **Over changed files.** The peers write into the old file. Cairn creates a draft, renames twice, asks for two leases and removes the old file, so that a kill loses nothing. Creating, renaming and removing are over a quarter of the profile, and nothing else has more than 6%.
- **Over unchanged files.** rustic trusts the size and the time. Cairn reads the disk.
- **One large file.** Client and node keep over three of the four cores busy. Writing the file takes 12 to 29%, which only one thread can do at a time. The two decryptions, the hash, the socket and copies take most of the rest.
- **Deep folders.** Asking for claims takes four calls for each folder above. Remembering those folders by inode would be wrong behind a bind mount.

## What failed

In one folder of 40,000 files, half of a restore's processor time is the kernel's spinning on that folder's lock. A lock of our own around each creation and rename, on which threads sleep, made it worse:
4.8 s for 2.9 into an empty folder, and 8.1 for 5.2 over changed files, with the same processor time (medians of three). We take it that each wake-up cost as much as the spinning had.
The commit is "Have a restore's threads take turns at a folder", and the next takes it back.
