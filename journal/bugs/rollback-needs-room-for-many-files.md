# A rollback needed room for many files at once

**How it showed.** An independent test, by a model, rolled back 1,500 files of 100 kB on a disk with 40 MB free. The
restore filled the disk, and left most of them wrong.

**Cause.** Up to 128 MiB of drafts waited for one sync, and an old file goes only at the rename after it.

**Fix.** In an existing folder, a batch starts only if the waiting drafts then take at most half of the free space, or
once none waits. A nearly full disk gets more syncs. A user's quota doesn't show in the free space, so under one the
files that don't fit are still named, and need another run.

**Test.** `a_rollback_needs_no_room_for_all_the_files_that_it_replaces`, in
`crates/cairn/tests/cluster/reading/hindered.rs`.
