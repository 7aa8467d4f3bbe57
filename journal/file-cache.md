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

## Mappings

Through `mmap`, only the first write to a clean page moves the ctime. The first fix asked the kernel, with a lease, whether a
recently changed file had a writer, and took "can't tell" for "no". A script that maps a file and watches its ctime showed three
more ways to save stale bytes and exit 0:

| Where | What happens | Now |
|---|---|---|
| Another user's file | The lease is refused | "Can't tell" means that the file is read again next time |
| tmpfs | A page that was read first is writable without a fault, so a mapping can come and go between two backups and leave no trace | Never trusted. If the bytes match the parent's, one read is enough |
| An overlay | The mapping holds the file beneath, so the lease is granted | The file is written back |

For the overlay, `sync_file_range` did nothing. `fdatasync` worked, but not on a `volatile` mount or over tmpfs, where it succeeds
without cleaning a page. `FIEMAP` with its sync flag reaches the file system beneath, and fails on tmpfs. Treating overlays like
network file systems, whose files are read again if they changed in the last hour, would have been simpler, but wrong over tmpfs.

The independent check then found a fourth. A file whose ctime was over an hour old was taken to be clean, by the host's clock. When that
jumped by eight hours, 22 backups missed writes to a page that was still dirty. Asking for a lease on every file would read
an idle database's open files each night. So a file that seems old is now written back with `sync_file_range`, which finds nothing to
do if it really is. The clock only chooses the cheaper of two safe ways. Reading an old Linux tree again took 0.66 s (0.63-0.69)
against 0.60 (0.56-0.69) before, in five alternating runs on a busy machine.

The window's benchmark had kept its fleet on tmpfs, and now has to keep it on a disk.

## A cluster that goes back in time

The cached index names packs, and pack ids never recur, unless every disk of the cluster is put back, as when a one-node cluster
is restored from a machine image. Another host's backup then took the remembered id, and the first host's next backup exited 0 and
didn't restore. Nodes now halt if one of them has proof, but here none has.

Dropping the cache's power to say "present" would have been simplest, and leaves nothing when the index is out of reach. Instead
each frame names its backup's parent and snapshot, whose ids are hashes, and only the chain that leads to the present parent is
believed. What a crashed run remembered needs the index's word, but is spared being read back.

## Sections

Cutting is sequential, so one large file would use one core. Files are therefore also cut at every 32 MiB, and
the sections read in parallel. An insertion then costs about two chunks in each later section, 0.4%. A file
changed in place keeps the parent's cuts where the hash still matches, and skips the search for them.
