# An empty closed folder outlasted the restore that was to clear it

**Found by** an independent test of the fixes for restores, by a model.

**How it showed.** A restore of two files was killed just before it removed their closed folder. Each backup then exited 3 and said to run it again, which didn't help. No release had this.

**Cause.** A closed folder beside a chosen path was cleared only if it had a record of that path.

**Fix.** One that is empty or spent is cleared too, unless it leads to files that would be put back.

**Test.** `a_restore_of_single_files_removes_the_empty_closed_folder_that_it_left_when_it_was_killed`.
