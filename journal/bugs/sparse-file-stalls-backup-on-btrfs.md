# A huge sparse file kept a backup from ending

Found by an independent test of backups, by a model. A core spun for a day and a half on a hole of 1 EiB.

**Cause.** Fetching ahead went through a hole one section at a time.

**Fix.** It jumps to the next place in the file's list of extents.

**Test.** `a_huge_hole_on_a_spinning_disk_is_stepped_over` in `host/backup/src/tests/unchanged.rs`.
