# A moved image was uploaded again

Scripts: `moved-image-is-uploaded-again`. Found by an independent test of this release's fixes, by a model.

**How it showed.** With `watch-writes`, an image that had been patched for five nights was renamed, and over half of it
was uploaded again.

**Cause.** The [fix of a write beneath the mount](write-beneath-mount-stays-stale.md) withheld the stamp, which is also
where a moved file's inode is found.

**Fix.** The file keeps its stamp. The snapshot's surroundings list the inodes that the next backup must open all the
same.

**Test.** `a_file_that_awaits_its_check_is_recognised_under_another_name` in `host/backup/src/tests/unchanged.rs`.
