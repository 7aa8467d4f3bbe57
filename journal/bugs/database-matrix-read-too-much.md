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

**A limit from the mean fails by chance.** In one run each by an independent test, by a model, the encrypted and the thin stack passed. `from_thick_snapshots_on_a_mirror` had every restore exact, but its last backup read 0.251 of the tables, where 0.249 was allowed.
Its backups before the restarts had read 0.186 to 0.195.

Two more runs of that stack, without its upheavals, had each read traced. The four backups that used the record showed two causes.

- **The limit has next to no slack.** It assumes that chunks reach 40 KiB beyond a changed page, and allows 64. MariaDB's reach 43 to 55. PostgreSQL's reach 50 to 60 even with overlaps left out: its chunks
  are longer, up to the greatest length, probably since its pages are over half zeros.
- **The rotating check uses up the rest.** A table fills 18 of the 28 turns, so a backup checks no stripe, one or two, each 0.025 of the tables. Backups that follow each other mostly check as many, and a restart draws the turns anew.
  With one stripe they read 0.206 and 0.216, and with two 0.233 (where 0.237 was allowed) and 0.239.

No unchanged small file was read. So the test can fail by chance whenever both tables have a turn.

A second limit, from the parent's real chunks, still failed CI once on the thin stack: 0.254 was read, and a hair less allowed. That stack's small ext4 has blocks of 1 KiB, and the record's grains of 4 KiB
reach into the neighbouring chunks, which that limit left out.

**The last fix.** One limit counts exactly what the design reads: each chunk of the parent that a changed page or its grain touches, those that are short or have unwritten space, and the largest turn of the
check. An independent test, by a model, proposed it, and found none of 38 backups over it, against 2 over the limit from the mean. The cap of 0.6 and the bound on the chunks' mean length stay.
