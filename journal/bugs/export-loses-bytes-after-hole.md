# A copy of an export lost the bytes after a hole

**How it showed.** An independent test, by a model, copied a saved volume with `cairn serve-nbd` and `qemu-img convert`. About 20 of 12,000 records
became zeros, and both programs exited 0.

**Cause.** The holes of a saved device begin and end at any byte, and the export reported them so. QEMU rounds a hole up to a sector.

**Fix.** `RandomReader::seek` calls a block of 4 KiB a hole only if all of it is one. That mends old snapshots too.

**Test.** `the_holes_of_a_saved_device_are_told_in_whole_blocks`, in `crates/cairn/tests/cluster/reading/disks.rs`.
