# The tests of real databases read half of their tables, and one never booted

Both were faults of the tests, in `crates/cairn/tests/guest/record/databases.rs`.

**How it showed.** With 2% of the pages changed, a backup with the record of writes read 41 to 62% of the tables, and the limit had been raised from 0.6 to 0.8. `on_parity` hung after its power cut.

**Causes of the reading.** The guest's tracepoints gave the bytes read of each file, and the sizes of the writes.

| Cause | Share of the tables, on XFS |
|---|---|
| The rows repeated 32 bytes, and so offered next to no cuts. A changed page then costs a chunk of up to 256 KiB | With random rows, 0.33 is read |
| MariaDB reserves 10 MB beyond its data. Extents that are unwritten are on no list, since one can be written in the cache and zeroed again without any write to the disk. So their zeros are read each time, at no cost to the disk | 0.12 of that |
| Once PostgreSQL's table has been read into the cache in order, its changed pages reach the disk in writes of 64 and 128 KiB, as XFS writes back whole folios | Up to 0.05 more after a scan. The test's checksums after a restart are the likely cause of 0.1 more |

The first guess for the reserved space was that the test's checksums had cached it. Dropping it from the cache changed nothing, since a file with all its blocks allocated isn't searched for holes.

**Cause of the hang.** mdadm doesn't start a RAID 5 that is both degraded and dirty. `md-mod.start_dirty_degraded=1` alone didn't help, since nothing asked the kernel to start it.

**Fix.** The rows are random, and have an index. The tables leave the cache after the checksums. The limit is derived from the pages that differ between two restores: those, 64 KiB on each side, and one stripe of the rotating check. That comes to about 0.25, and is never above 0.6.
A unit runs `mdadm --run` at each boot, as the admin would.

**Still open.** In one run each by an independent test, by a model, the encrypted and the thin stack passed. `from_thick_snapshots_on_a_mirror` had every restore exact, but its last backup read 0.251 of the tables, where 0.249 was allowed.
Its backups before the restarts had read 0.186 to 0.195. So XFS still reads more after the restarts, and the checksums aren't the whole cause. The limit was left as it is.
