# A disk that was shrunk and grown back kept its old bytes

**Found** by an independent test, by a model, before any release had it.

**How it showed.** After `qemu-img resize --shrink` and a resize back with `--preallocation`, a backup by bitmap exited 0, and `qemu-img compare` found the lost bytes in its snapshot.
So it did without preallocation, if the cut lay within a cluster of a thin clone.

**Cause.** Resizing marks nothing, and only the server's map of zeros was compared with the parent's. A server may call zeros data.

**Fix.** A cut loses everything from some offset on. So if any unmarked data of the parent is lost, its last unmarked block is. Each backup by bitmap reads that block, and compares it with its print.
That costs 4 KiB, and the layers of about one section for each 4 GiB of data, from the cache. Under `--marked-only` the block can't be read, so no fix exists there.

**A second way** (`regrown-cluster-keeps-unmarked-write`). Without a backing file, QEMU keeps the rest of the cluster in which the cut lies, and drops its marks. A write there went unseen if the parent had no unmarked data further on.
It stayed open at first, since such blocks look like the unwritten neighbours of any first write to a cluster, and reading all of those would cost up to 16 times the changes.
But only those from the cluster of the parent's last unmarked block on can be meant, and a file system has data near its end. So each backup now compares the unmarked blocks from there on, unless the image is known to be raw.

| Option | Verdict |
|---|---|
| Read only the last cluster of each allocated run | Misses a disk that is grown back with `--preallocation` |
| A second bitmap with only its last bit set, which any cut clears | Exact and free of reads, but `--nbd` can't have it. Not built |
| **Read all that is unmarked and not zeros** | Chosen. A preallocated disk without a GPT pays for the unused space at its end |

**Tests.** `shrinking_and_growing_back_shows_also_if_the_server_reports_no_zeros`, `a_write_whose_mark_a_cut_has_dropped_shows_in_any_cluster_that_the_cut_can_have_kept`,
`a_write_past_a_cut_in_its_cluster_is_saved_once_the_disk_has_grown_back` against QEMU, and the audit's `guest`.
