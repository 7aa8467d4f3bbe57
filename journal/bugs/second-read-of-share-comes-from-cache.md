# A file on a share was saved torn with exit 0

Found by an independent test of backups and hosts, by a model. Two scripts show it: `second-read-of-share-comes-from-cache` and
`grown-file-on-share-is-saved-torn`.

**Cause.** The second read came from the first one's pages, unless the backup owned the file. A file that was longer than its cached size
was taken for generated, and read only once.

**Fix.** Off local disks the range is dropped from the cache before the second read. Only the kernel's own files are read once.

**Cost.** The second read goes to the server.

**Test.** The two in `host/backup/src/tests/two_reads.rs`.
