# The file cache, and noticing changes

Rule 7 lets the file cache vouch only for what the pinned parent holds. A table from path to chunks would need
that proved for each row, and would need rebuilding after a lost cache by reading every file.

So the trees themselves record inode and ctime, about six bytes an entry, and the walk compares each directory
with the parent's. The cache is only a local copy of tree chunks, by id. It can be incomplete but never stale,
needs no lock or sync, and without it the same chunks come from the cluster, level by level.

Linux 6.1 source, 78,599 files, on a loaded machine:

| Backup | CPU, s | Source read |
|---|---|---|
| `find` with `stat` | 0.26 | |
| Unchanged | 0.46-0.70 | none |
| Unchanged, cache deleted | 0.75 | none |
| Unchanged, bupstash | 1.6-1.7 | |

The plan was to avoid decoding unchanged directories, with a fingerprint for each. The profile said no: decoding
is 2% of an unchanged backup and encoding and hashing again about 6%, against half for the kernel.

## Ticks

A write in the same clock tick as the recorded ctime would be invisible for ever. Comparing ctimes with the
snapshot's time, as git does with its index, would mix the cluster's clock with the host's. Instead each entry is
judged as it is read, by the coarse clock that stamps files, and gets no stamp if its tick isn't over. For files
written just before the backup, the pass waits out the tick, so they aren't read again the next night.

## Sections

Cutting is sequential, so one large file would use one core. Files are therefore also cut at every 32 MiB, and
the sections read in parallel. An insertion then costs about two chunks in each later section, 0.4%. A file
changed in place keeps the parent's cuts where the hash still matches, and skips the search for them.
