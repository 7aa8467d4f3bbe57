# A snapshot of LVM got the marks of the root volume

**How it showed.** In the emulated machine, a job with `snapshot = true` on XFS scanned in every backup, while a live job beside it went by the journal.

**Cause.** The marks from before a snapshot were taken at the path of Btrfs' subvolume, which is empty on LVM and so meant `/`. The journal refused the other volume's mark
only because each run has its own id. Nothing would have refused another Btrfs' generation.

**Fix.** The plan names a folder of each live volume. The marks now say which volume they are of, and count for no other.

**Tests.** `record::journal` in the emulated machine, and the judge's `the_marks_of_another_subvolume_count_for_nothing`.
