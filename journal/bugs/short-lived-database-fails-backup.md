# A sound database that was removed later in the backup made it exit 3

**How it showed.** An independent test of backups and restores, by a model, found it. A program wrote an export during the backup, and removed it after it had been read. The copy was exact, and was flagged.

**Cause.** A suspect could only be cleared by reading it again.

**Fix.** When a suspect's main file is opened, the backup records whether it has a log, and whether it was born during the pass. If it has gone by the last look, a copy that had no log and held still stays, since it is whole.
Any other copy is left out with its logs if the database was certainly born during the pass, and otherwise stays and is named. Leaving out every newborn would be simpler, but one that was renamed may be the only copy of an older database.
The cost is about five calls for each suspect. Where the folder has gone too, nothing can be left out, so a doubtful copy is still named.

**Tests.** `a_whole_copy_of_a_database_that_has_gone_stays_and_is_no_flaw`, `a_doubtful_copy_of_a_database_that_came_and_went_is_left_out` and `a_doubtful_copy_of_an_older_database_that_has_gone_stays_and_is_named`.
