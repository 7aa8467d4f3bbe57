# A thin snapshot failed the host's writes

**Found by** an independent test of the known issues, by a model.

**How it showed.** In a pool with large chunks and `--errorwhenfull y`, 40 of 50 small writes failed during a job.

**Cause.** Such a pool doesn't make a writer wait until Cairn has given the snapshot up.

**Fix.** It gets a snapshot only if it has room for all that the volume has mapped. Otherwise the volume is read live, and the job exits 3.

**Test.** `a_thin_snapshot_that_cannot_be_removed_takes_no_room`, in `crates/cairn/tests/guest/room.rs`.
