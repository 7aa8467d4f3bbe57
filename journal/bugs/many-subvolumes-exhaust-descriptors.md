# Many subvolumes used up a restore's descriptors

**How it showed.** An independent test, by a model, restored 1,500 Btrfs subvolumes under a limit of 1,024 open files.
Hundreds failed on each run.

**Cause.** Each file system kept a descriptor for its sync, and folders are entered far ahead.

**Fix.** They get an eighth of the limit. On any further file system, files are synced one by one.

**Test.** `many_file_systems_do_not_use_up_the_descriptors`, in `crates/cairn/tests/cluster/reading/hindered.rs`.
