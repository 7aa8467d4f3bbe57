# A hard link that changed during a backup was split without a word

**Found by** an independent test of hard links, by a model.

**How it showed.** A file with a private and a shared name, or one that was made during the backup, changed between its names' turns. It was restored as two files, and the backup had exited 0.

**Cause.** The last look gives all names one version only where it can.

**Fix.** The backup notes each local inode with several names that changes while it runs. At its end it goes through the new tree, and reports those whose names a restore wouldn't join. A moved ctime alone is no difference, or each Maildir would
alarm. An inode that is younger than the backup may have been used again, so its names count only while they still lead to it.

**Test.** `a_changing_file_with_a_private_and_a_shared_name_stays_one_file_or_is_named`, and the test after it.
