# `--delete` took a failed look for leave to delete

**How it showed.** An independent test, by a model, made `stat` fail with EIO for a marker and for a file that was too large for the job. The restore
deleted both, and all that the marker kept out, with exit 0.

**Cause.** The backup's filter took any error for "not left out". That is the safe side for a backup, and the wrong one for deleting.

**Fix.** The filter returns errors to the pruner, which then spares the folder and names it. It also names a folder whose
listing was out of reach, as the nodes may be back by the time that the restore itself gets there.

**Test.** `a_look_that_fails_deletes_nothing`, in `crates/cairn/tests/cluster/reading/covering.rs`.
