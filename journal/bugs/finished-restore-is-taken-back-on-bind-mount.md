# A finished restore was taken back on a bind mount

**Found by** an independent test of the fixes for restores, by a model.

**How it showed.** A restore was killed while it discarded the old files. A restore of one path cleared the topmost closed folder, and a later one put the old files back in a bind mount below. No release had this.

**Cause.** Only the topmost closed folders are marked as spent, and a mount was told by its device. But the clearing doesn't enter mounts.

**Fix.** The closed folder at the root of any mount gets its own mark. Before Linux 5.8, which can't say what is a mount, all get one.

**Cost.** Each folder that lost a file is opened once more.

**Test.** `nor_is_it_taken_back_on_a_bind_mount`.
