# A dry run named other paths than the restore deleted

**How it showed.** An independent test of a month of operation, by a model, found this. With `--strip-prefix /home/acme` and the target `/home`, it listed `/home/acme/zenith`. The restore deleted `/home/zenith`.

**Cause.** It printed the snapshot's paths.

**Fix.** It prints absolute paths in the target, also in JSON.

**Cost.** Scripts that read a dry run into another folder see other paths.

**Test.** `a_dry_run_names_the_paths_of_the_target`, in `crates/cairn/tests/cluster/reading/sparing.rs`.
