# A crash of XFS passed for a clean restart

Found by an independent test of the known bugs of hosts, by a model. Two scripts show it: `xfs-crash-under-rescue-is-trusted` and
`xfs-crash-with-empty-log-is-trusted`. Another system had overwritten a file and crashed, and backups kept the old bytes.

**Cause.** The evidence was the kernel's "Ending clean mount", which says nothing of mounts in between.

**Fix.** The note of a clean restart no longer covers XFS.

**Cost.** The first backup after each restart reads all of an XFS.

**Test.** `only_an_unbroken_run_of_clean_restarts_spares_the_reading` in `host/backup/src/tests/volumes.rs`.
