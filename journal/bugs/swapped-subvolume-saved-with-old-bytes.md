# A later look took an inode number for a file

Scripts: `swapped-subvolume-saved-with-old-bytes`, `folder-in-place-of-link-is-skipped`,
`share-hides-file-that-takes-saved-name`. Found by an independent test of the backup on the host, by a model.

**How it showed.** Something took the name of what was saved already, and had the same inode number: every Btrfs
subvolume is 256, ext4 gives a freed number to the next folder, and libfuse numbers by path. The backup kept the old
bytes, never read the newcomer, and exited 0.

**Cause.** `walk/again.rs` compared inode numbers and nothing else.

**Fix.** `walk/identity.rs` is the one place that says when two sights are of the same file. The type and the device
must agree too, and on a share the size and the times. Each name of a changed folder gets a `stat`.

**Test.** The `no_change_at_any_step_loses_a_file_*` tests in `host/backup/src/tests/displacing.rs` make 21 kinds of
change at each of 11 steps, on ext4, XFS, Btrfs and a share. Also
`a_subvolume_that_takes_anothers_name_is_saved_with_its_own_bytes`.

The first fix still failed that test now and then. Two trees swapped names on a share, and their subfolders and symlinks
had been made in one tick of the clock. So a symlink's target is compared too, and a sweep lists all that lies below a
share's changed folder, except on NFS, whose numbers follow the files:
`two_trees_with_the_same_times_that_swap_names_on_a_share_are_both_saved`. That costs a `stat` for each of those names
in each sweep. Two files that swap paths on such a share, and agree in size and both times, still can't be told apart
without reading the share again.
