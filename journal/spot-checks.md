# Bounding how long a raw write stays unsaved

## The problem

A write to the raw disk moves no timestamp. Beneath a file at rest, only a restart's reading of everything found it, and [seals](seals.md) take that away.
Nothing but reading can find it ([the bug](bugs/write-beneath-mount-stays-stale.md)), so the question is how much to read, and when.

## The options

These are computed, not measured. The largest hourly host has 5 TB and may read 500 MB/s. The spinning host has 200 GB in a million files, and 10,000 change each night.

| Rule | An hourly backup of 5 TB | A spinning host's night | Verdict |
|---|---|---|---|
| A 28th in each backup, as for changed files | 179 GB: 6 minutes | 36,000 more files | Breaks the window |
| **Everything in 28 days, by the calendar** | 7.4 GB: 15 s | 36,000 more files | Built second. Over three times the night's own files. After a month's outage it reads everything |
| A stored position that moves by at most a fixed share | The same | A choice | Needs a stored field, or starts again with each lost cache |
| A cycle that doubles with the gap between backups | The same | 4,500 more files, and 0.9 GB | Built first, and replaced: a nightly host stayed stale for 224 days, and a weekly one for years |

Each stripe has a fixed moment, and is due when that moment, modulo the cycle, lies between the parent's start and now. That gives a bound for uneven gaps without storing anything.

- Whole files would have put an idle 500 GB archive into one hour. So large files go in stripes, which are hashed against the parent's regions.
- Runs of 64 inodes share their moments, so that a spinning disk finds them close together. That gain wasn't measured.
- A difference is a flaw, since the disk may have rotted. Saving it silently would let the good version expire.

**Cost.** A nightly host reads a 28th of its unchanged data, and a monthly one all of it. The walk waits for these reads, and they aren't put in the disk's order.
