# A disk that was mounted after its turn was missing, with exit 0

Found by an independent test, by a model.

**How it showed.** A backup started before a disk was mounted, as at boot. Its snapshot had an empty folder there.

**Cause.** Mounts are judged by the table after the walk. The disk was in that, so it counted as present and emptied, which is no flaw.

**Fix.** The walk records the mounts that it enters. A lasting mount that came during the backup and wasn't entered is named, unless it is left out anyway, belongs to an automounter, or is local and has nothing to save.

At first that passed over any path that had a mount when the backup began, so a disk that was mounted over it, or in its place, still went unnamed. Mounts are now compared by their kind, source and folder.
On Btrfs such a mount is named also if it came before its turn, since its files show another device than the table.

**Test.** `displacing::a_disk_that_is_mounted_after_its_turn_is_named_unless_it_has_nothing_to_save`, and `a_disk_that_takes_another_mounts_place_after_its_turn_is_named`.
