# A job with snapshots saved no encrypted file

**Found by** an independent test of snapshots of volumes, by a model.

**How it showed.** Each job named the scrambled files of an unlocked fscrypt folder, and saved none.

**Cause.** The key belongs to the origin's mount.

**Fix.** A file system with the feature `encrypt` is read live, and the job exits 3.

**Test.** `a_volume_that_cannot_have_a_snapshot_is_read_live_beside_the_others`, in `crates/cairn/tests/guest/finding.rs`.
