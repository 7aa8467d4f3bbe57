# A mount point was opened again after its check

**How it showed.** The review of an earlier fix, by a model, found that a user could
swap root's mount point for a symlink after it was checked.

**Cause.** The FUSE library takes a path, and resolves it itself.

**Fix.** Root mounts and unmounts through the descriptor that was checked. Other users still go through `fusermount3`.

**Test.** `root_mounts_on_the_folder_that_it_has_checked_and_not_on_its_name`, in
`crates/cairn/tests/cluster/reading/hindered.rs`.
