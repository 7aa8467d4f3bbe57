# A backup that visits only what has changed

## The problem

[A server with 25 million files](largest-server.md) took 408 s at rest and 802 in use with 0.1% changed, since each look asked about
every name. A bare walk takes half of that, so only fewer calls could help. The volumes can say which inodes have changed (rule 55).
This entry is about what the walk does with such a set (rule 56).

## From inodes to names

| Option | Verdict |
|---|---|
| Rows of (inode, its folder's inode), written by the walk | Not built. A folder without a stamp has no inode in the tree, and every later look would have to keep the rows right. A moved folder would cost nothing, but patterns and privacy go by its path, so it must be walked anyway |
| Rows of (inode, the leaf that lists it) | Not built. Each changed leaf adds a row for all its entries, and the builder can't keep a leaf unread, since a branch doesn't tell its height |
| **Rows of (inode, a hash of its folder's path), from the difference of two trees** | Built |

The rows are a function of the trees, and are only ever added. So the index is right for every root that it has passed, and a failed
commit or a forgotten parent needs no undoing. A collision of hashes costs a visit. A name's key begins with the moment of its spot
check, so what is due is one range of keys. Further stripes, and files with patches, have rows of their own.

A tree doesn't show what was left out of it. So each backup notes the paths of its gaps, flaws, markers and mounts, and the next one
visits those. A volume's snapshot has another device number each time, and a kept name of a hard link would have parted from a visited
one. Links now bear the origin's device.

## A busy server

The plan was to replace the later looks by rounds, until no listed folder has changed during one. A folder of sessions never allows that,
so the search would have stayed, and busy servers would have run it. Instead each sweep and the recheck keep to what has changed since
the pass began. An unchanged folder counts as visited at the sweep's start, so [the proof](moving-names.md) is as it was. Two things were added:

- A folder that changes while the volume is being asked has no watch yet, and would spoil the sweep. The fanotify mark sees it all the same,
  so its events are kept, and followed once it gets its watch.
- The search ends with the first sound sweep, since each one asks the volume again, which without the journal is a scan.

If eight guided sweeps prove nothing, the search starts again over all folders. The snapshot isn't of one instant. [Rounds](rounds.md) have since been put before this search.

## What else grew with the files

| Part | Now |
|---|---|
| The inventory | It no longer finds inodes. Deleting it would have the cluster verify each chunk of a copy, or of a dump whose rows have moved. So it is made once the pass has offered a chunk for every 16 cached nodes |
| Opening the cache | The records' places are saved, in the same kind of table as the index |
| Compacting the cache | It follows the commit |
| Counting | The index's advance counts, and the survey takes its figures. Equal leaves are passed over |

## Results

`cairn-lab hour`, on ext4 in memory, with two cores, 256 MiB and cold caches. The build had no link-time optimisation, and the machine's load was
three to five times its cores, so the wall times are poor guides. Each cell has wall and processor seconds.

| 250,000 files and 1,000 changes, alternately | Still | Ten changes a second |
|---|---|---|
| Before | 4.2-7.0; 6.3-9.6 | 13-17; 15-18 |
| By the journal | 0.74; 0.70 | 0.76-0.93; 0.72-0.77 |
| By a scan | 0.85; 1.0 | 0.88; 1.0 |

| 2.5 million files, 0.1% changed, with an hour's spot check | Still | Ten changes a second |
|---|---|---|
| A walk, once | 74; 102 | |
| The first step, by the journal | 4.5-5.3; 5.7-6.0 | 4.9; 5.7-6.2 |
| **The second step, by the journal** | 2.8-5.4; 4.1-5.3 | 3.2-5.7; 4.2-6.6 |
| The same by a scan, first after a gap of six backups, once | 7.7; 11 | |

With 1,000 changes and no spot check, 250,000 files took 0.7 to 1.1 s of processor time on ext4 and 0.6 to 1.0 on XFS, and 2.5 million took 2.5 to 3.9.
They visited 3,000 and 4,600 names, so the visits don't explain that. The likely cause is that the changes fall in more and larger Maildirs. The index was about 1.5% of a first backup's
samples. Neither 25 million files nor a spinning disk was measured.

The second step followed a profile in which reading the cache took up to half of the time, and one thread spent the last quarter comparing trees twice.
It also made the lab's devices say that they don't spin, which keeps the scout out. Its parts weren't timed by themselves.

## What stands in the way

- **A changed folder is listed whole,** since no source names the new entry. Its stored leaves are [no longer read](outlines.md).
- **The spot check still comes before the commit.** At 0.1% it reads more files than have changed.
- **The first scan after a gap** answers for all that has changed since the last daily scan.
- **A busy volume without the journal is scanned up to four times.**
- A first backup doesn't know its size, so it scans only from a volume's top. Elsewhere, without the journal, the second backup walks too.
- A job with `snapshot = true` on several disks still searches their live folders for files that have crossed.

## A spinning host's night

`cairn-lab night --shrink 8 --large-megabytes 100 --history 2` mounts the disk anew for each night, so both programs walk. These are the medians of three nights in turns, on an overloaded machine.

| | Seconds | The head's seconds | Seeks |
|---|---|---|---|
| 0.6.0 | 26.7 (23.2-31.6) | 4.2 | 147 |
| Now | 28.8 (28.2-30.8) | 5.1 | 240 |

The seconds are mostly waits for a core. **The hundred further seeks were real,** and were [traced later](bugs/spinning-night-seeks-for-each-changed-file.md). Two guesses were wrong: with the scan made impossible there were 224, and with the index
of names read ahead in one piece 232. A night that is guided on such a disk wasn't measured.
