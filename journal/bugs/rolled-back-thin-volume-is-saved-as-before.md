# A thin volume that was rolled back was saved as it had been

**Found by** an independent test of snapshots of volumes, by a model.

**How it showed.** After `lvconvert --merge` and an activation without polling, each job saved the discarded files and exited 0.

**Cause.** Until the merge ends, LVM makes snapshots of the discarded volume. Cairn compared only LVM's UUIDs.

**Fix.** A thin volume with an unfinished merge is read live, and the job exits 3. Comparing the mounted device's number in the pool with that in `lvs` was tried first, but `lvs` already shows the new one.

**Test.** `a_volume_that_cannot_have_a_snapshot_is_read_live_beside_the_others`, in `crates/cairn/tests/guest/finding.rs`.
