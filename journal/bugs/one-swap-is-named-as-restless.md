# One swap of two folders was named as endless renaming

Open. `rechecking::two_trees_that_differ_only_in_their_bytes_and_swap_names_are_both_saved` failed once in a full run. It passed in some six other full runs, and in several hundred by itself: under load, on two cores, and
with inotify refused.

**How it shows.** Two folders swap their names once, and the backup says that the folder above them "kept being renamed". It would exit 3. It isn't known whether that was on a local disk or a share.

**Cause,** not traced. A look counts as disturbed while a folder's ctime is no older than the coarse clock, and the pause between looks only assumes that this clock ticks. If it stood still for some tens of
milliseconds, as it may in a virtual machine, the search would use up its looks. Waiting for the tick in `Walk::look_again` would close that.

**Test.** That test is unchanged, and may fail again. There is no expected failure, since the bug can't yet be brought about.
