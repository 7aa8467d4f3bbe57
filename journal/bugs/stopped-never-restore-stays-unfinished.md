# A stopped `--overwrite never` restore stayed unfinished

**How it showed.** An independent test, by a model, stopped such a restore and ran it again. A folder of mode 555 stayed
755, and two names of one file were two files.

**Cause.** A new folder is open to its owner until it is closed, and no name was linked to a file that was spared.

**Fix.** A restore that ends early gives its new folders their saved modes, though one that is killed can't. A first
name that equals the snapshot's counts as restored under any `--overwrite` that would spare it.

**Test.** `a_restore_that_ends_early_leaves_new_folders_with_their_modes` and
`a_second_restore_adds_missing_links_and_leaves_no_draft`, in `crates/cairn/tests/cluster/reading/hindered.rs`.
