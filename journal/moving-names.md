# Names that move during the walk

A walk lists each folder once. A file that moves from a folder it hasn't reached to one that it has left is in neither
listing, and the walk can't tell it from a file that was deleted. With 5,000 mails being renamed 50 times a second, 12 of 20
backups by version 0.1 lacked one or two, and all exited 0.

## What can be proved

If no folder's ctime is later than the start of the walk when its turn comes, every file was still where it began, and the walk
is complete. That check is free: the `fstat` that each folder already got is now made after its listing, not before.

Otherwise the file may be in any folder that was already saved, so all of them must be asked again.

| Option | Why not |
|---|---|
| List a folder again until it holds still | It finds nothing that went to another folder, and a large Maildir never holds still |
| Exit 3 whenever a folder changed before its turn | `/tmp` and `/var/log` change during nearly every backup, so the code would mean nothing |
| Walk again until one walk is clean | On a busy server none is |
| A `fanotify` mark on the file system | It would be exact, but only for root on local file systems, so the rest would still need another way |
| `inotify` on the folders that change | A file can leave before the watch is set, so it proves no more than looking again |
| A table of all folders in memory | It grows with the tree. The tree that was just built has the same facts, and is in the cache |

None of these was built. Each fails on a case that the tests have.

## What was built

A later look walks the tree that the last look built, and lists only the folders that changed. It reads new names, and **keeps names
that have gone** unless their inode has turned up elsewhere. So a file has to dodge every look, not only the last. A *sweep* visits all
folders and no files. Between sweeps, *quick looks* visit only those that have changed before.

A look that no folder disturbs is a proof, and ends the search. Without one, the search ends after 23 to 53 looks, and exits 0 only if
inotify shows that some sweep missed nothing ([the bug](bugs/file-dodges-every-look.md) that led to this).

Keeping fails when two things want one name, or when a folder's old copy is dropped for its new one: a file may have left it in between.
That is a *setback*. The count of looks starts again, and after eight the folders are named. Except in [the recheck](recheck.md), a file that was born during the backup never
displaces one that was saved, or a status file that is rewritten every second would be a setback in each look. Where the time of
birth is unknown, as on an overlay, which renews it when it copies a file up, the newcomer is taken once it has stayed for two looks.

## Results

On ext4 and a busy machine, with release builds:

| | Version 0.1 | Now |
|---|---|---|
| 30,000 unchanged files in 2,040 folders: system calls (`strace -c -f`), two runs | 45,218-45,221 | 45,247-45,312 |
| The same: CPU seconds, median and range of 18 | 0.17 (0.15-0.20) | 0.17 (0.15-0.19) |
| With a Maildir of 5,000 at 50 renames a second: backups that lack mail, of 20 | 12 | 0 |
| Those that exit 3 | 0 | 0 |
| Those with a mail under two names | 1 | 0 |
| CPU seconds, median | 0.19 | 0.29 |

A later build, which has the other changes of version 0.2 too, made 45,616 calls. In a second run, 9 of the 20 backups by version 0.1 lacked mail, and again none by that build.

So looking again costs a still tree nothing, and one that is busy throughout costs half as much again. Instructions weren't counted: the machine
has no counters, and both builds crash under Valgrind.

`backup::tests::moving` changes a tree at random during its backups, on five file systems. Eighty seeds make 2,000 such backups, and none lost a file
unnamed. Of the 400 with a change every 2 ms, 392 had no flaw; of those with a folder moved about every 10 ms, 203. With later looks switched off, or with setbacks
ignored, it fails on all five. With gone names always dropped it failed on one, and the Maildir test failed too.

## Wrong guesses

- That a recent mtime could stand in for the time of birth. Seed 36 of the overlay's test lost a file without a word, and an old file that
  is appended to and then renamed over another is now a test of its own.
- That a listing's inode numbers match those of `stat`. On an overlay whose layers lie on two file systems they don't, and a still folder
  was named as moving. A mismatch now counts only if the folder has changed too.
- That a named path which is missing is always reported. One inside another named path wasn't, since only listed names were examined.
- That renaming a folder while its file is read must end in exit 3. The walk holds the folder open, so that backup is complete.
