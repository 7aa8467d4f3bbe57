# A disk that was shrunk and grown back kept its old bytes

**Found** by an independent test, by a model, before any release had it.

**How it showed.** After `qemu-img resize --shrink` and a resize back with `--preallocation`, a backup by bitmap exited 0, and `qemu-img compare` found the lost bytes in its snapshot.
So it did without preallocation, if the cut lay within a cluster of a thin clone.

**Cause.** Resizing marks nothing, and only the server's map of zeros was compared with the parent's. A server may call zeros data.

**Fix.** A cut loses everything from some offset on. So if any unmarked data of the parent is lost, its last unmarked block is. Each backup by bitmap reads that block, and compares it with its print.
That costs 4 KiB, and the layers of about one section for each 4 GiB of data, from the cache. Under `--marked-only` the block can't be read, so no fix exists there.

**Still open.** Without a backing file, QEMU keeps the rest of the cluster in which the cut lies, and drops its marks. If the parent has no unmarked data further on, a write there goes unseen until the spot check.
It lay past the end of the shrunk disk, so no guest relies on it. Such blocks look like the unwritten neighbours of any first write to a cluster, and reading all of those would cost up to 16 times the changes.
The expected failure is `regrown-cluster-keeps-unmarked-write`.

**Test.** `shrinking_and_growing_back_shows_also_if_the_server_reports_no_zeros`, and the audit's `guest`.
