# Root was told to restore as root

**How it showed.** An independent test of restores, by a model, found this. With `fs.leases-enable = 0` no file was replaced, and the message gave no step that helps.

**Cause.** All failures to get a lease had one message.

**Fix.** It names the setting for `EINVAL`, and `--overwrite always` in each case.

**Test.** `a_kernel_that_gives_no_leases_is_named`, in `crates/cairn/tests/cluster/reading/sparing.rs`.
