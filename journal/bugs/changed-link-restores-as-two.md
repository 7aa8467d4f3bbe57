# A hard link that changed between its names was restored as two files

**Found by** a reading of the manual's limits, by a model.

**How it showed.** A file was written after one of its names had been saved, and before the next. The snapshot had both versions, so a restore couldn't link them.

**Cause.** A write changes no folder, so no recheck followed.

**Fix.** A local file with several names that has changed during the backup brings on a recheck, which reads the earlier names again.

**Still so** if it changes between them in the recheck too, if only its attributes change, or on a share. Giving every name the first one's reading would close that, but the first is usually skipped by its stamp,
so the backup would have to remember every linked file. Linking different versions in a restore would join two files that only had one inode in turn.

**Test.** `a_file_that_changes_once_between_its_names_stays_one_file`.
