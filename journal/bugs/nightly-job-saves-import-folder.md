# The nightly job saved the folder of a running import

Found by an independent test of jobs and recipes, by a model.

**How it showed.** Every later night exited 3, since that was no longer mounted.

**Cause.** The manual's scripts worked in `/mnt/old`, which the packaged job saves.

**Fix.** They work in `/var/lib/cairn-import`, which it excludes. Excluding `/mnt/old` could have dropped somebody's real disk from their
backups.

**Test.** `migrating` runs the scripts, but not beside the packaged job.
