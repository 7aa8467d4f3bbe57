# A job with `snapshot` saved another tree than one without

Also: `snapshot-saves-beneath-mount`, `mounted-file-in-snapshot-job`, `named-path-below-skipped-mount`, `snapshot-ignores-markers`, `snapshot-job-turns-link-into-folder`, `users-link-fails-read-from`.

**Found by** an independent test of the file of jobs, by a model.

**How it showed.** With exit 0: subvolumes behind a bind mount or with odd names were empty, the files beneath a skipped mount were saved, markers were ignored, and a named link became a folder. A named path below a skipped mount was called missing. One symlink in `--read-from`'s folder failed the whole backup.

**Cause.** Subvolumes were guessed from a tool's text. Skipped mounts had no stand-in, so the snapshot showed what lay beneath them. Each stand-in counted as a named path.

**Fix.** The kernel lists the subvolumes. Every mount below a named folder gets a stand-in that says that it is one, and these lie in a tree of their own, which the walk meets only where its options let it go. The walk names any subvolume that is still a stub. Nested links go to their real paths, as without a snapshot. A symlink in a stand-in is a flaw of its own path.

**Test.** `jobs::subvolumes::a_job_saves_the_same_tree_with_and_without_snapshots`, `a_subvolume_that_was_not_found_is_named`, and `jobs::endings::a_symlink_in_a_folder_that_is_read_in_place_of_another_costs_only_its_own_path`.

**Cost.** A named file that is itself a mount of Btrfs is refused, since that mount shows no subvolume's top.
