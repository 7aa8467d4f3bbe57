# Short-lived folders made every backup exit 3

Scripts: `scratch-folders-fail-every-backup`. Found by an independent test of the walk, by a model.

**How it showed.** A program made a folder every 20 ms and removed it 100 ms later. Eight of eight backups said that files kept being renamed.

**Cause.** It came with [the rule that a sweep must be sound](file-dodges-every-look.md). A new folder is listed once, just before its watch begins, and quick
looks don't enter it again. So its names stayed in doubt, and their removal spoilt the next sweep.

**Fix.** If a folder's stamp is the same once it is watched as when it was listed, its names count as saved. With hundreds of such folders a second, some
still change in between, and the backup exits 3.

**Test.** `what_leaves_a_folder_that_was_listed_only_once_is_saved_if_the_folder_held_still_until_its_watch` in `walk/departures.rs`.

The tester's guess, that only a closed write clears a new name, wasn't the cause that we mended.

**What is left.** The script `scratch-folders-fail-every-backup` now pauses for only 1 ms between folders, and so shows the rest.
