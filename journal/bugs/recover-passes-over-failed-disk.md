# A recovery gave up snapshots on a disk that dropped off meanwhile

**Found by** an independent test of the storage nodes, by a model.

**How it showed.** It never named them, and their shards were deleted.

**Cause.** Only the first question to a node asked whether all its disks were loaded. A disk that gave read errors counted as
loaded, too.

**Fix.** Every listing needs all disks in service. A page with an unreadable object is listed and read again after 5 s.

**Cost.** A failed disk must be taken out of `disks` before a recovery. It is still read then.

**Test.** `health::outages::a_recovery_gives_nothing_up_that_lies_on_a_disk_that_drops_off_meanwhile`.
