# Passing over the leaves of a large folder

## The problem

A [guided backup](following-changes.md) of the same 1,000 changes took about three times as long among 2.5 million files as among 250,000, with nearly as few visits. A profile showed why. The changes fall in more
Maildirs, and each was listed and compared whole: every stored leaf was looked up in the cache, read from a cold disk and decoded. A renamed message had all of them read once more, to find its old entry.

## Options

| Option | Verdict |
|---|---|
| Have the kernel name the new entry | Only fanotify does, at 3 to 7 µs for a file's life. That is more than the journal may cost |
| Put each name's hash in the index, and go straight to its leaf | Not built. The index grows by half, and Btrfs doesn't tell of removed inodes |
| Store counts or hashes in the tree's branches | Not built. It is a new format for a matter that concerns one host |
| One record for a whole folder | Not built. One new message among 50,000 would rewrite 400 KB of it |
| **A note in the cache on each node above leaves** | Built |

The note has, for each leaf, a hash of its names, and each entry's inode and size. A leaf is kept unread if none of those inodes has changed or is due for a check, and the listing has just those names with
those inodes in the leaf's range. That is the same test as for a single entry. The note depends only on the node's id, so it can't be stale, and without it the leaves are read as before. It takes about 8 bytes a file.
Leaves with folders or unstamped entries have none, and nor have those that hold mostly large files, which a new dump is compared with.

The inventory also looked up each new node in the cache, even where it was never going to be made. And after a stopped backup it was made at any cost. Both now wait until it pays.

## Results

These are 2.5 million files with 1,000 changes, on ext4 in memory, with two cores, 256 MiB and cold caches. The machine was overloaded, so only processor time is given.

| | Processor s, two runs |
|---|---|
| Before | 2.19, 2.37 |
| With outlines, and without the inventory's lookups | 1.51, 1.53 |
| The same with no change at all, and warm | 0.02 |

The two changes weren't timed apart. So opening the cache and the index, and counting, cost nothing worth the name.

## What stands in the way

No function has more than a few percent now. A fifth of the time is cold reads of the cache, two for each node, and a seventh is the listing of changed folders, which nothing exact can spare. In a larger tree the same
changes share fewer folders and fewer blocks of the cache, so each costs more until none is shared.

With 250,000 files the same 1,000 changes took 0.96 and 1.64 processor seconds on ext4, and 0.68 and 0.71 on XFS. No server with 25 million files was measured.
