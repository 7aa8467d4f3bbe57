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

## Giving way to the backup

The calendar alone had no bound, so [a job with hours could stop saving for good](bugs/spot-check-stops-job-for-good.md). The last two of these options were built.

| Option | Why not, or why |
|---|---|
| A fixed most, such as a 134th in each backup | A nightly host needs 134 days |
| Note each checked piece in the log for resuming | The snapshot still waits for the whole check |
| A path as the position, and a phase of its own after the walk | A stop could simply end that phase, and it visits only the files that are due. But a renamed folder can dodge the position for ever, a difference needs a second walk, and disks need another design |
| Halve a stored share after each stop, and let it grow again | Each growth loses a night. Computed, that is 3 of the first 10 after a missed week |
| A moment as the position, and a share that narrows by projection during the backup | Built first, in the commit "Give the spot check a budget and a stored position". The seeded test left a job 33 days behind whose hours allowed four shares. One slow stretch narrows the share for good |
| **The same, with a share that is planned from the last backup's speed** | It works in any order of files, on any number of threads, and for disks |

The share is the stretch of the cycle from the position to now. Its end only ever moves nearer, so all pieces before its last place were compared, whenever the walk met them. What was read beyond that place is wasted.
The plan is the last backup's share, scaled by 85% of the budget over that backup's whole time. As the time includes the walk, the plan approaches what fits from below. A backup that is late all the same falls back to an hour of the cycle,
and the next plans a quarter as much. The line for being late rises with the work done, from 70% of the budget to 115%.

A prototype's model ran 40 hosts with small files and one large one, for 100 backups after 5 to 40 missed days. No backup overran its hours. This many hosts had caught up:

| Rule | Hours for 2 shares | 3 | 4 |
|---|---|---|---|
| Halve by projection | 0 | 0 | 9 |
| Narrow in proportion to the projection | 0 | 4 | 17 |
| Plan, and be late from 50% to 100% | 0 | 17 | 35 |
| **Plan, and be late from 70% to 115%** | 0 | 28 | 40 |

With the walk and the reserve, hours for two shares leave room for about one, and so catch up on nothing.

The budget is three quarters of the job's time. Planning 85% of that left a job whose own work took 64% of its hours with the least share for good. So the first 30 hours of the cycle may use 105% of the budget, which moves that bound to 79%.

An end from outside can be known only by meeting it. So a backup notes in the cache how long it has run, and one that never ended sets the limit. That costs one snapshot. A stop may be an accident, so the limit goes once a backup outlasts
it, or once 4 backups in a row have lost ground for it, then 16, then 64. Counting those that were only behind, and halving after every stop, kept a job from catching up. A job that is always cut off, and can never keep up, so loses one snapshot in 65. A stop despite the limit halves the budget, for work that comes late in the walk, which the projection can't foresee.

The end of a job's own hours sets no limit, since that would outlive longer hours. The next backup takes the least share instead. `--now` ignores the limit, but only until two such runs were stopped, or `timeout cairn run --now` in a crontab would never save.

The record holds the position only while it is behind, in the clear for `status`. Below level 7 the cache holds it. A piece that can't be compared has its file opened by the next backup, so one rotten file doesn't hold the position.

A backup that skips unchanged folders needn't visit them to find what is due, since a moment follows from the inode and size in the parent's listings. It does need to read those listings, or an index of them by moment.

## Several jobs in one run

| Option | Why not, or why |
|---|---|
| An equal part of what is left, or the first half of the hours | Built first, and [wrong in both directions](bugs/spot-check-takes-next-jobs-time.md) |
| All checks after all snapshots | Only this is safe on a night that is heavier than any before. It needs the phase of its own that was turned down above |
| **Keep free what the later ones have lately taken** | Chosen. It needs a small note in the cache for each job and guest |

Each later job keeps 9/8 of the longest of its last eight runs, which covers a weekly peak. Its first run is dropped at the second, as that is mostly a first backup. After missed nights its last run counts in proportion to the gap, since it has more to save just when the checks have most to do.
One that is new or was cut off keeps everything, for one run. The margin is small because the earlier job plans for only part of its own share.

The times include the later job's own check, as the two can't be timed apart. So a job that has caught up holds back those before it for eight runs. That errs towards the snapshots.
A host that loses its cache after every run never learns the times, and all its jobs but the last take the least share, if they have hours. `status` names them.

A run that is ended from outside notes, for the jobs that it leaves undone, how long it had lasted. That counts as their end until a run outlasts it, or for 28 days.
