# A snapshot that broke left zeros in later backups

**Found by** an independent test of snapshots of volumes, by a model.

**How it showed.** A snapshot of F2FS overflowed, and the job exited 3. The next exited 0, and had eight sparse files as holes.

**Cause.** F2FS reports no more data if it can't read a file's map, and what was read from the broken snapshot kept its stamps.

**Fix.** No stamp counts that comes from a snapshot that broke. And F2FS isn't asked for holes, so its sparse files are read in full.

**Test.** `no_stamp_counts_that_comes_from_a_snapshot_that_broke`, in `crates/host/backup/src/tests/volumes.rs`.
