# A snapshot gave other owners than its mount

**Found by** an independent test of snapshots of volumes, by a model.

**How it showed.** On a mount that maps ids, a job saved the ids on the disk. A user's setuid program was restored as root's.

**Cause.** The snapshot was mounted without the mapping.

**Fix.** Such a mount is read live, and the job exits 3.

**Test.** `a_mount_that_maps_ids_is_read_live_and_named`, in `crates/host/volumes/src/plan.rs`.
