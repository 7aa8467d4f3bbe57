# A file that moved to a disk that began empty was missing with exit 0 if the disk then went

Found by an independent test of [the fix that caused it](unmount-is-misjudged.md), by a model.

**Cause.** A disk that had nothing to save at the start was excused for the whole backup.

**Fix.** It is excused only if the first look proves that no name left a folder before its turn.

**Test.** `displacing::a_disk_that_began_empty_is_named_if_a_file_may_have_left_with_it`.
