# The journal's test made remounts fail, and hung on a freeze

**Found by** an independent test of the sources of changes, by a model. No release had it.

**How it showed.** A read-only remount beside a backup failed with `EBUSY`. A backup whose volume was frozen meanwhile waited for the thaw, and couldn't be killed. On a volume that was
already frozen, each backup left a process that made `umount` fail.

**Cause.** Each mark was followed by a change to a nameless file, to show that the events still came. On XFS its `fsync` also had the log written, without which an inode isn't named again.

**Fix.** A mark writes nothing. The service compares the trace's switches, filters and other settings with what it left, and makes a gap unless they were right at both ends of a period.
XFS's log is written by a `syncfs`, which also waits for the volume's dirty pages. That cost wasn't measured.

The long test stayed at first, once for each mount and run of the service, with the same harm for some tenths of a second. It is there for the kernel's sake and not the volume's. So it now runs on a
file system of its own, in memory, whose mount is attached nowhere. That also lets it try names and `lazytime` on every host. The sync is [mostly gone](../sources-of-changes.md#xfss-marks) too.

**Tests.** `the_test_of_the_journal_leaves_the_volume_alone`, `a_frozen_volume_is_followed_without_waiting_for_its_thaw` and `each_gap_in_the_journal_is_named_and_a_scan_fills_it`, in `dev/judge/tests/judge/faults.rs`.
