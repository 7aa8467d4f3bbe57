# An XFS snapshot that wasn't frozen lacked synced files

**Found by** an independent test of snapshots of volumes, by a model.

**How it showed.** A thin volume also had an ordinary snapshot. A job exited 0 with one of four synced files.

**Cause.** For a thin snapshot LVM suspends only the device that is mapped to the pool, which then isn't the mounted one. Cairn took the freeze on trust, and mounted without replaying the log.

**Fix.** Before and after the snapshot, the mounted device must be mapped straight to the thin volume. Otherwise the volume is read live, and the job exits 3. Freezing it from Cairn was rejected, since LVM refuses a frozen origin and a kill would leave it so.

**Test.** `a_volume_that_cannot_have_a_snapshot_is_read_live_beside_the_others`, in `crates/cairn/tests/guest/finding.rs`.
