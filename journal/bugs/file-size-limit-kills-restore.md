# A limit on file size killed a restore

**How it showed.** An independent test, by a model, restored under `ulimit -f`. One large file ended the restore with
SIGXFSZ, and no message.

**Cause.** Nothing handled the signal.

**Fix.** Commands other than servers handle it, so the write fails and the file is named.

**Test.** `a_file_over_the_limit_on_size_fails_alone`, in `crates/cairn/tests/cluster/reading/hindered.rs`.
