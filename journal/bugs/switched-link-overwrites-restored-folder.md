# A switched symlink let one restored folder overwrite another

**How it showed.** An independent test, by a model, saved `/data` and a symlink to `/data/blue`, and switched the link to `/data/green`. A restore
in place wrote blue's files over green's, with exit 0.

**Cause.** A named symlink was followed wherever it led now.

**Fix.** Each restore looks for paths that are one place in the target, and that the snapshot doesn't record as one. If their
stamps don't show them to be one folder and their contents differ, the path through the link is left out and named as a failure.
An empty folder clashes with none. A folder that changed between its two readings in one backup may be named too.

**Test.** `a_switched_symlink_or_a_new_bind_mount_lets_no_folder_overwrite_another`, in `crates/cairn/tests/cluster/reading/views.rs`.
