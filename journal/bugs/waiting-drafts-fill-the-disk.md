# Drafts that waited for their logs filled a tight disk

**Found by** a full run of the tests on an overloaded machine, where `without_room_for_the_old_files_a_restore_verifies_first` failed once. No release had the bug.

**How it showed.** A restore over 36 files, with room for 12 more, failed with "No space left on device". Beside 80 busy loops it did so in 29 of 384 restores, and never on a calmer machine.

**Cause.** Since a database is swapped together with its logs, the draft of any file of whole pages waits for its batch's closings. But the batch gave its share of the free space back as soon as it was written.
If the closings fell behind, new batches kept starting. A trace showed a dozen drafts waiting.

**Fix.** A batch also holds a share until its closings are done. That is a second count, since closings may start late batches, which would otherwise wait for shares that only those closings free.

**Test.** `drafts_that_wait_for_slow_renames_stay_within_the_free_space` slows the renames.
