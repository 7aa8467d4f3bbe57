# A crash of XFS passed for a clean restart

Found by an independent test of the known bugs of hosts, by a model. Two scripts show it: `xfs-crash-under-rescue-is-trusted` and
`xfs-crash-with-empty-log-is-trusted`. Another system had overwritten a file and crashed, and backups kept the old bytes.

**Cause.** The evidence was the kernel's "Ending clean mount", which says nothing of mounts in between.

**Fix.** No note of a clean restart counts any more, [on any file system](ext4-cut-after-note-is-trusted.md).

**Cost.** The first backup after each restart reads all of an XFS.

**Test.** `each_new_mount_has_every_file_read_once` in `host/backup/src/tests/volumes.rs`.
