# Short-lived folders made every backup exit 3

Found by an independent test of the walk, by a model.

**How it showed.** A program made a folder every 20 ms and removed it 100 ms later. Eight of eight backups said that files kept being renamed.

**Cause.** It came with [the rule that a sweep must be sound](file-dodges-every-look.md). A new folder is listed once, just before its watch begins, and quick
looks don't enter it again. So its names stayed in doubt, and their removal spoilt the next sweep.

**Fix.** If a folder's stamp is the same once it is watched as when it was listed, its names count as saved. With hundreds of such folders a second, some
still change in between, and the backup exits 3.

**Test.** `what_leaves_a_folder_that_was_listed_only_once_is_saved_if_the_folder_held_still_until_its_watch` in `walk/departures/tests.rs`.

The independent test's guess, that only a closed write clears a new name, wasn't the cause that we mended.

**The rest.** On [a marked volume](../marked-volumes.md) a folder is watched from its birth, which ends this (`guarding::scratch_folders_that_come_and_go_in_every_look_are_no_flaw`). inotify can't watch a folder before it
has been found, so there a file may pass through one unseen, and the doubt must be named.

Its script rested on a race, and missed the bug in six tries of six on a busy machine. It was removed, and what is left needs a test that forces the trigger.
