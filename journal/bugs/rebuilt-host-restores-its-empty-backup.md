# A rebuilt host restored its own empty backup

**How it showed.** An independent test of a month of operation, by a model, found this. `restore latest / --job homes` took the new machine's first, empty snapshot, and exited 0.

**Cause.** A snapshot counted as having files if no path was asked for.

**Fix.** With `--job`, the whole snapshot must have a file, as a `--path` must.

**Cost.** A job whose folders were emptied on purpose gives its last snapshot with files, and a note says so.

**Test.** `the_latest_of_a_job_is_no_empty_snapshot_of_a_rebuilt_host`, in `crates/cairn/tests/cluster/reading/sparing.rs`.
