# `--read-from` named subvolumes that a live backup leaves out

Found by an independent test of the file of jobs, by a model.

**How it showed.** A user's snapshot of a Btrfs subvolume gave exit 3 for one inside it that had a marker, or that was a mount point under `-x`.

**Cause.** A snapshot shows each inner subvolume as an empty folder, without its marker, and the walk names such folders.

**Fix.** The live folder is asked first. If a marker or `-x` leaves that out, it is saved as an empty folder and recorded as a gap.

**Test.** `mounting::a_subvolume_that_a_snapshot_lacks_is_named_unless_a_live_backup_would_leave_it_out`.
