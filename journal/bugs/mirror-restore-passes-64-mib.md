# A restore from S3 passed 64 MiB on one core

Scripts: `mirror-restore-passes-64-mib`. Found by an independent test of the mirror in S3, by a model.

**How it showed.** 60,000 files after eight nights took 71 to 81 MiB of anonymous memory on one core, against 51 from the cluster. On two cores, a heavier tree took 123 to 131.

**Cause.** The mirror's 96 connections, and what `mirror/src/reader.rs` keeps, didn't shrink with the cores.

**Fix.** One core gets 16 connections and two get 48. On one core the reader keeps half as many places.

**Measured.** By the script, from a mock of S3 with 30 ms a request, one run each on a busy machine: 77 MiB in 10 s before, and 50 MiB in 17 s after.

**Test.** `reads_that_get_no_answer_open_no_more_connections` checks the bound on reads. No Rust test measures the memory.
