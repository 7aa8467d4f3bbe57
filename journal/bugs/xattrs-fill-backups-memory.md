# A user's extended attributes filled the backup's memory

Scripts: `xattrs-fill-backups-memory`. Found by an independent test of roles and guards, by a model.

**How it showed.** 300 empty files with 2 MB of attributes each took 695 MiB, and 553 MiB on the next night.

**Cause.** Entries wait in memory for the rest of their run, and runs were bounded by their number of names.

**Fix.** Beyond 16 MiB, large attributes wait in a scratch file beside the cache (`walk/shelf.rs`). A run ends once the
parent's entries in it have 256 KiB of them, large old leaves aren't kept to be amended, and new nodes are stored as
they are built. The two nights take 102 and 65 MiB.

**Test.** `memory_holds_few_and_the_file_gives_the_rest_back_or_fails_the_pass` in `walk/shelf.rs`, and
`large_xattrs_that_wait_for_a_subfolder_are_all_saved` in `host/backup/src/tests/shapes.rs`.

Without room in the cache's folder they stay in memory.

**A deep chain** with such a file at every level still took 629 MiB for 300 levels, and 1,213 after every file was touched. The walk was the wrong suspect: `heaptrack` showed
609 MB in the count of files that follows it (`series/totals.rs`), which keeps a decoded leaf for each open folder. It now drops the attributes. The two nights take 65 and 51 MiB.

The walk did hold such attributes at each level in other shapes: in the rest of an old leaf, in a folder that waits for its sibling, and among the neighbours that
a new name may replace. Those now wait on the shelf too, or are dropped. A test with these shapes took 166 MiB on its second night, and now stays under 128.

**Test.** `large_xattrs_at_every_level_of_a_deep_tree_do_not_pile_up_in_a_backup`.

## It came back with the outlines

**How it showed.** The first backup of those 300 files on XFS took 201 to 428 MiB in four runs on a busy machine, where 0.6.0 took 85 and 90. On tmpfs it took 109.

**Cause.** On a volume whose changes are followed, the builder keeps the entries of each finished leaf until the run ends, for the [outlines](../outlines.md). A run has 64 names, so that was 128 MB of attributes.
The earlier tests use tmpfs, which gets no outlines. The new allocator was the wrong suspect: `malloc_stats` showed that the memory was in use.

**Fix.** Those entries lose their attributes as their leaf ends, since a sketch needs none. The backup then took 94 to 100 MiB in four runs, between three of the old build that took 306 to 421.

**Test.** `the_leaves_that_wait_for_their_sketches_have_no_xattrs_and_are_built_as_ever` in `walk/schedules.rs`.
