# A recovery missed the lock and the holds on a disk that was mounted late

Found by an independent test of recoveries, by a model.

**How it showed.** A node had lost its SSD, and its data disk appeared only after the start. The recovery found the shards, but not the lock.

**Cause.** The notes were read only once, at the start.

**Fix.** If the disks have changed since, a node reads its notes again before it answers a recovery.

**Test.** `a_disk_that_is_mounted_late_is_given_the_notes_and_asked_for_them` in the simulation.
