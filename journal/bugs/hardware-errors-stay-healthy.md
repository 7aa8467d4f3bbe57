# Reads that failed with an unlisted error left a disk healthy

Scripts: `hardware-errors-stay-healthy`. Found by an independent test of the nodes and their disks, by a model.

**How it showed.** Reads of one volume failed with `EREMOTEIO` or `ETIMEDOUT`, 1,700 times. `check --read-data` exited 0
and the cluster said `healthy`. Two lost nodes then lost data.

**Cause.** Only five error codes counted as damage. Any other was neither counted nor held against the shard or the
disk.

**Fix.** Any error of the system from the read of a shard makes that shard rotten, except a shortage of descriptors or
memory. That also has the disk probed. A load keeps the short list, since any other error already fails the whole disk
there.

**Test.** `gaps::a_shard_counts_as_rotten_whatever_its_read_fails_with_but_for_a_shortage`.

**Cost.** A shard whose read met a passing error is written again.
