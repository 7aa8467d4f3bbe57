# The manual said that a rotten borg archive had been saved

**Found by** an independent test of imports, by a model.

**How it showed.** One rotten chunk ended `borg mount`, so the backup failed. The manual said that the rest had been saved, and to mark the archive as imported.

**Cause.** That is true only where the mount outlives the error, and the backup exits with 3.

**Fix.** The manual goes by the exit code, and says how to find the damaged files and import the rest.

**Test.** `migrating::a_rotten_borg_archive_is_imported_as_the_reference_says`.
