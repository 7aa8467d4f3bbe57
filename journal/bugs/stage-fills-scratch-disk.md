# A stage filled the scratch disk

**How it showed.** The backup of a disk with an I/O thread took the last free byte of the scratch folder's file system, and the writes of another guest, whose thin image lay there, failed. An independent test, by a model, found it.

**Cause.** Only the scratch image's room was checked beforehand. The watch saw the shortage, but a release waits for the [stage's](../io-threads.md) copy.

**Fix.** No copy begins unless all that it marks fits, besides what is left to the guests. The room isn't reserved, so copies that begin at once can each count on the same. A job's two copies fit into the 2 GiB that a large disk is left.

**Test.** `no_copy_is_begun_that_the_scratch_disk_has_no_room_for`, in `crates/cairn/tests/vm/faults.rs`.
