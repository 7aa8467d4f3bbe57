# A backup committed a Btrfs once for each subvolume

**Found by** an independent test of the sources of changes, by a model. No release had it.

**How it showed.** With 300 unchanged subvolumes and one busy log, a backup took 3 s in place of 0.2, and caused about 300 commits and over 100 MiB of writes.

**Cause.** Each subvolume has a device number, so it counted as a volume and took a mark of its own.

**Fix.** Generations belong to the file system, so all its subvolumes share one mark in each look.

**Test.** `the_subvolumes_of_a_busy_file_system_share_its_commits`, in `crates/host/backup/src/tests/following.rs`.
