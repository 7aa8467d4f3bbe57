# The recheck read an image whole, and uploaded its patched regions

Found by an independent test, by a model, before any release had it.

**How it showed.** One page of a 128 MiB image was written after its turn, while another folder had temporary files. The backup uploaded 59 MB more than that of 0.4.0, and read the image a second time, whole, also on Btrfs.

**Cause.** The recheck read a file as if it were new. It had no regions to keep, no signatures and no list of extents, and the content of a patched region is no chunk that the index knows.

**Fix.** The saved version serves as the old one. Its nodes come from the file cache, which is loaded again for the recheck, since the cluster may not have them yet.

**Test.** `rechecking::a_file_that_the_recheck_reads_again_is_stored_as_a_change_of_its_saved_version`.
