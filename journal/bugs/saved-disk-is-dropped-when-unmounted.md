# A later look dropped or trusted a folder that it could no longer reach

Scripts: `saved-disk-is-dropped-when-unmounted`, `renamed-named-folder-loses-moved-file`. Found by an independent test
of the backup on the host, by a model.

**How it showed.** A disk was unmounted after it had been read, and the next look put the empty mount point in its
place. A named folder was renamed while a mail moved in it, and the look that couldn't enter it still counted as a
proof. Both exited 0.

**Cause.** The walk didn't record where mounts begin, and took a folder that it couldn't look at for one that hadn't
changed.

**Fix.** What was saved of a mount is kept. A folder that is out of reach is named, unless it is a local mount in which
no look saw a change. So a share that is unmounted during the backup, or a folder that a new mount covers, now gives
exit 3.

**Test.** `a_disk_that_is_unmounted_after_its_turn_stays_in_the_snapshot` and
`a_named_folder_that_is_renamed_while_a_file_moves_in_it_is_named` in `host/backup/src/tests/displacing.rs`.

An automounter would take an idle share away between two looks, so the pass holds up to 256 such shares open. That has
no test, for want of a kernel with autofs.
