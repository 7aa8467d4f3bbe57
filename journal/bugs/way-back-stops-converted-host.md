# A host whose `backup.conf` had been converted saved nothing after going back

Found by an independent test of upgrades, by a model.

**How it showed.** 0.4.0 refused the converted jobs file, and exited 2 each night.

**Cause.** The conversion renamed the file that 0.4.0 prefers.

**Fix.** It copies that file, and does nothing while the two are equal.

**Test.** `converting::the_job_saves_the_same_files_in_the_same_series`.
