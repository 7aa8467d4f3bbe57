# Noticing ransomware

**The problem.** In a trial, twenty hosts were encrypted. All their backups were `complete`, since [losses](losses.md) were
judged by totals, and those had not shrunk. Their last clean snapshots expired like any other.

## What is counted

The walk already pairs the changed entries of the old and the new tree to keep its totals. The tally looks on, so an
unchanged file costs nothing, even in a guided backup. A folder's other files are counted only once it is under suspicion,
and only until they outnumber the hit ones.

| Option for "doesn't compress" | Why not |
|---|---|
| The bytes sent, against the bytes read | Small files share chunks, and a resumed backup sends nothing |
| A verdict on each file as it is read | It slows every backup, and fails for a file that is known under another name |
| The first 4 KiB of 32 rewritten and 32 new files for each folder | Chosen. Reading them afterwards [cost a seek each](bugs/spinning-night-seeks-for-each-changed-file.md), so they are now judged as they are read, where that is possible |

Noise alone flags new photographs and rotating archives. So these are harmless:

- a file that starts like a known archive or medium, since ransomware leaves no such header;
- a new file, if one with its extension has gone from its folder, or for archives, if like numbers have gone elsewhere;
- a file whose content has only moved.

Ransomware that keeps each file's first 4 KiB, or that writes a false header, is therefore missed here. The cluster's own
count is the second line.

## Over several backups

A folder with some hit files is under suspicion, and expiry spares the snapshot from before. A spell counts for six and a
half days, or five backups if that is longer. Files are judged by their age when the first spell began. Any rotation then
replaces at most half of the files that are a week old within one window, so even encrypted archives raise no alarm.

The age is that of the modification time. The inode's time was the first guess, but a restore resets it, and the host would
be blind for a week just after an attack.

A customer can cause suspicions at will, so a series spares at most eight snapshots for them, and a named path keeps one for
all its losses.

## The cluster's count

An intruder with root can forge all of the above. So the ledger flags a job that sends at least 16 MiB, an eighth of its
size, and four times the most that it sent in one run of this week or the last. It holds no snapshot, since that would let any
host fill the store. The flag lasts a week, unless an operator dismisses it.

A flagged run counts towards the usual amount, like any other. Otherwise a job that has really grown would be flagged for
ever. So an intruder who starts slowly can teach the ledger a higher figure, at the price of many backups.

## False alarms

Each change was made in a job less than a week old, where every file counts, and each tree was written afresh.

| Change | Tried | Flagged |
|---|---|---|
| Releases of Django, matplotlib, botocore, tzdata, WordPress and Roundcube | 9 | 0 |
| One package's tree replaced by another's | 4 | 0 |
| This repository, in steps of a twelfth of its history | 11 | 0 |
| `git gc`, every file compressed by four programs, a site packed into one archive, moved or compiled | 9 | 0 |
| All files of eight of those trees overwritten with random bytes, with or without a new extension | 8 | 8 |

None in 33 bounds the rate at about 9% for each such wholesale change, with 95% confidence. A customer who encrypts a folder on
purpose is flagged, as is a store of encrypted blobs that replaces most of them within a week.
