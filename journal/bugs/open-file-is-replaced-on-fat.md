# A file in use was replaced on FAT

**How it showed.** An independent test of restores, by a model, found this. A restore replaced an open log on a local FAT disk, and called that disk a share. The program's later writes were lost.

**Cause.** Every file system whose timestamps aren't trusted was taken for a share, where no lease is asked for.

**Fix.** The restore also knows the other local file systems of Linux, and asks there. Listing the shares instead would block every replacement on one that the list lacks, if that refuses all leases.

**Test.** `crates/cairn/tests/guest/writers.rs`, on MINIX. FAT and the others take the same branch, and weren't run.
