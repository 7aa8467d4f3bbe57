# A dump to a thin volume left another volume's bytes in it

**How it showed.** An independent test, by a model, dumped a disk onto a new volume of a thin pool with `--zero n`. Where the disk had zeros, 1.7 MB of 12 MiB
were a removed volume's data, and the dump exited 0.

**Cause.** The dump skipped zeros that the device read as zeros. A chunk without room reads so only until a write elsewhere in it
gets a used chunk.

**Fix.** The dump remembers what it skipped on a device. After its writes are synced it reads all that again, writes what is no
longer zero, and repeats until a pass writes nothing. Skipping whole units of `discard_granularity` was the other option, but
a partition or a virtual disk may hide the true unit. Skipped zeros are now read twice, or three times in such a pool. On md
or LVM RAID nothing is skipped unless a thin pool lies in between, since a read sees only one leg.

**Test.** `zeros_that_a_write_beside_them_has_uncovered_are_written`, in `crates/host/snapshot/src/read/thin.rs`.
