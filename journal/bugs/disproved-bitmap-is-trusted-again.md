# A bitmap that a spot check had disproved was trusted again

**Found** by an independent test of guests' jobs, by a model.

**How it showed.** A late spot check found a write that had bypassed QEMU, and the whole read that followed didn't fit the job's hours. The next night used the same bitmap, saved the old bytes, and exited 0.

**Cause.** The find was kept only in memory. The design relied on the next backup checking the same stripes, but a backup that follows a stop takes the least share. A check before the commit had the same gap.

**Fix.** Each find is noted in the cache at once. That disk is then read whole, and flagged, until a snapshot of it is committed. If the disk turns out not to have been held still, it is read whole without the flag.
Removing the bitmap from QEMU was rejected: it needs a way for each kind of guest, has none under `--nbd`, and the next backup would no longer say that earlier snapshots may be stale.

**Cost.** A disk whose whole read takes several nights gets no snapshot meanwhile, and its job fails. If the cache is lost too, only the spot check finds the change again.

**Test.** `a_disproved_bitmap_is_not_trusted_until_a_whole_read_is_committed`.

The same test found that the snapshot which a late check proves stale isn't flagged (`late-check-leaves-wrong-snapshot-unflagged`). A flag on a committed snapshot needs a new field of the ledger, so that is a known issue, and the job now names the snapshot.
