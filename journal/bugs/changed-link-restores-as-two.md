# A hard link that changed between its names was restored as two files

**Found by** a reading of the manual's limits, by a model.

**How it showed.** A file was written after one of its names had been saved, and before the next. The snapshot had both versions, so a restore couldn't link them.

**Cause.** A write changes no folder, so no recheck followed.

**Fix.** A local file with several names that has changed during the backup brings on a recheck, which reads the earlier names again.

A file that keeps changing got two versions in the recheck too, and one whose mode changed wasn't read again. So the pass keeps the latest version of each such file, and a last look, which reads nothing,
gives that to all its names. The file must have been born before the pass, since a younger one may only have got another's inode. That costs one more visit to each folder.

**Still so** on a share, which may make its inode numbers up and gives no time of birth, so joining there could give a name another file's bytes. Also for a file that is born during the backup, for names in both an open and a closed folder,
which may not share chunks, and beyond 4 MiB of such entries.

**Test.** `a_file_that_changes_between_its_names_in_the_recheck_too_stays_one_file`, `a_file_whose_mode_changes_between_its_names_stays_one_file` and `a_file_that_changes_once_between_its_names_stays_one_file`.
