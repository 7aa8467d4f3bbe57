# A restore from S3 passes 64 MiB on one core

Open.

Scripts: `mirror-restore-passes-64-mib`. Found by an independent test of the mirror in S3, by a model.

**How it showed.** 60,000 files after eight nights took 71 and 81 MiB of anonymous memory on one core, against 51 from the cluster. On two cores, a heavier tree took 123 to 131.

**Cause.** By reading, the mirror's 96 connections, and what `mirror/src/reader.rs` keeps, don't shrink with the cores.

**Fix.** None was tried yet. They could be scaled like the window.

**Test.** Only the script.
