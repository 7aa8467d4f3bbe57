# Sweeps pass by the folders that are still

An hourly backup runs while the server works, and the looks that follow the first had never been timed. With ten files replaced a second, 100,000 files took ten sweeps and a recheck, and 5.3 s of processor where
the still tree took 0.62. Each sweep opened every folder, and decoded and built its listing again. With 252,000 folders, more than could be watched, the backup made eight sweeps and exited 3.

## The rule

From the first disturbance on, each local folder gets an inotify watch as it is visited. It is *guarded* if it hasn't changed during the backup, and has the stamp of its listing once the watch is set. An event ends that.
A sweep visits only the folders that aren't guarded and those above them (`walk/itinerary.rs`). That is the same as a sweep that visited all the others at its first instant, so the [proof](bugs/file-dodges-every-look.md) holds as it did.

| Doubt | What the sweep does |
|---|---|
| A share, the top of a mount, a second view of a folder, or no watch left | Visits that folder each time |
| The kernel's queue overflowed, a saved folder was given up, or over 114,000 folders are unguarded | Visits all |
| A sweep couldn't enter a folder | Visits all below it from then on |
| A name arrives in a folder that is passed by, and this look didn't see it leave | Counts as disturbed and dodged, since the rename may have begun before the sweep |

A watch no longer needs its folder's path, so there can be 917,000. Paths are kept for 114,000, with an eighth of the room held for folders that change.

| Option | Why not |
|---|---|
| End the search at the first sound sweep | It leaves four or more whole visits, and the limit of watches |
| A `fanotify` mark | It needs no watches, but serves only root, and reports folders outside the backup too. It [came later](marked-volumes.md) |
| Guide the recheck by write events too | They miss mappings, and links from outside the tree |
| Watch from the start | A still tree, such as a volume's snapshot, would pay for nothing |

The others weren't built.

## Results

Ten files to a folder, on ext4 in memory, on two cores of an overloaded machine. A slower run meets more changes, and so makes more looks. `cairn-lab hour` has this workload.

| Ten files replaced a second | Before | Now |
|---|---|---|
| 100,000 files: processor seconds, three runs alternately | 6.9 (5.0-7.6) | 2.2 (2.0-3.0) |
| Their peak, MiB | 44-48 | 41-45 |
| 2.5 million files: processor seconds, one run | 92, and exit 3 | 44, and exit 0 |
| Their peak, MiB | 91 | 123 |

## What is left

A busy tree still costs two whole visits, the first look and the recheck. In those runs the 100,000 files took 0.9 to 1.3 s when still, and a bare walk 0.2 to 0.6. The profile of a still tree is flat: the kernel has 43%,
and the C library's allocator and copies 22%. Only comparing statuses with the stored rows, without decoding and encoding them, would remove much of that.
