# Comparing a stored leaf where it lies

## The problem

An hourly backup finds 999 of 1,000 files unchanged, yet it took each leaf of the stored tree apart, passed each entry through five lists, encoded the leaf again and hashed it, only to find the id that it had. A busy tree paid that
again in the recheck. The profile was flat: copies, the allocator and BLAKE3.

## The rule

If a folder's next names are just those of its next stored leaf, that leaf is one run (`walk/in_place.rs`). Each file is compared with its entry by the same tests as ever. Folders, and whatever fails a test or is due for a spot check,
take the usual way. If those come back as they were, the builder gets the leaf's old reference. The tree is the same either way.

Amended leaves take the usual way, since they age. So do all leaves of a parent that may have lost chunks.

| Option | Why not |
|---|---|
| Check a whole stored subtree first, and walk it only if it differs | With 0.1% changed, most large subtrees differ, and their files would be asked about twice |
| List no folder whose stamp is unchanged | A stored listing lacks what was excluded or unreadable then |
| Compare with the encoded rows, without decoding | Each test would have to be written a second time |

None of those was built.

## Results

Alone, this took the user time for 100,000 files from 0.45-0.49 s to 0.25-0.37, in three runs in turn. The table also has [the mark](marked-volumes.md), and the end of two locks that the threads shared for each name.
Those weren't timed apart.

These are processor seconds on two cores of an overloaded machine, in a control group of 256 MiB, without link-time optimisation. The tree is on ext4 in memory, with ten files to a folder and 0.1% changed. "Busy" also replaces ten
files a second. The floor is a bare walk in C. Each range is of three runs in turn. "Before" has two when still, and one when busy at 2.5 million.

| Files | Floor | Still, before | Still, now | Busy, before | Busy, now | Peak MiB now, still and busy |
|---|---|---|---|---|---|---|
| 100,000 | 0.17-0.18 | 0.56-0.62 | 0.42-0.66 | 1.4-1.9 | 1.1-1.2 | 37, 38 |
| 500,000 | 5.2-6.0 | 9.3-9.7 | 7.3-8.9 | 18-20 | 16-19 | 50, 56 |
| 2.5 million | 31-49 | 54-69 | 49-67 | 192, and exit 3 | 93-121 | 88, 120 |

Only the smallest tree's inodes fit in 256 MiB, which is why the floor for a file rises sixfold after it. So a still tree takes about 1.5 times its floor where the inodes must be read, and still about three times where they are cached.
A tree of 1.1 million folders with one file each took 106 MiB when still and 156 when busy, with exit 0, in one run each.

## What is left

- **A busy tree takes three times the floor,** since the [recheck](recheck.md) asks about every file again. Projected to 25 million files, a still tree takes 490 s of processor time or more, and a busy one 930. [A real run](largest-server.md) took more. A volume's snapshot is still.
- The inventory reads every cached node a second time. Leaving it out for small changes would send each renamed mail to the index, so that wasn't tried.
- XFS's bulkstat wasn't tried.
