# Two edges of a disk that goes during its first backup

Scripts: `unmount-is-misjudged`. Found by an independent test of [that fix](disk-unmounted-during-backup-exits-0.md), by a model.

**How it showed.** If the mount point was removed too, as udisks does, the disk was missing with exit 0. And a disk whose every name is excluded gave exit 3 when it went.

**Cause.** Whether the walk was to enter the disk was inferred from a folder of that name in the saved tree.

**Fix.** The paths, the patterns and `-x` now decide that. `series::mounts::a_disk_that_goes_during_its_first_backup_is_named_unless_it_was_not_wanted` has the case.

Once the disk has gone, nothing shows that it had no name to save. So a backup begins by noting each local mount that is empty, has only excluded names, or lies at or below a marker.
`a_disk_that_goes_during_its_first_backup_is_not_named_if_it_had_nothing_to_save` has those.

**Cost.** One more listing of the top of each local mount. A share isn't asked, so an empty one that goes is still named.

**Where no fix can exist.** That excuse [lost a file](file-moved-to-empty-disk-is-missing.md), so it counts only if the tree held still. Otherwise a file may have been moved to the disk, and have left with it. To the backup, `mv` between
disks is a removal like any other, and the disk can no longer be asked. Even a read-only one can be made writable for a moment. So the doubt is real, and is named. The script shows that exit 3.
