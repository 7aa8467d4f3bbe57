# The guide's way back restored only a symlink

**How it showed.** An independent test of the guides, by a model, found this. With `/var/lib/mysql` a symlink, the block swapped the link for its saved self, and exited 0.

**Cause.** It took the path for a folder.

**Fix.** It swaps the real folder, and restores that if the snapshot has only a link at the path.

**Test.** `the_guides_block_rolls_back_a_database_whose_folder_is_a_symlink`, in `crates/cairn/tests/cluster/reading/sparing.rs`.
