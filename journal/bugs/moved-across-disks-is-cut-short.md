# A file that `mv` took to another disk was saved only in part

Scripts: `moved-across-disks-is-cut-short`. Found by an independent test of backups, by a model.

**How it showed.** The backup read the copy while `mv` was writing it, and reached the original after `mv` had removed it. The snapshot had 256 KiB of
300 MiB, with exit 0.

**Cause.** The removal made the walk look again, but a later look never read a file twice.

**The first fixes** read a recent file again if its mtime had been set, as `mv` and `cp -p` do once the copy is whole. Later tests got past them with a date in the future, with one in the backup's own
time on a share without ctimes, and with plain `cp a b; rm a` on a local disk (`copy-then-remove-is-cut-short`).

**Fix.** The dates no longer matter: [the recheck](../recheck.md) reads every file that differs from what was saved.

**Test.** `rechecking::a_copy_that_is_finished_after_its_turn_is_saved_whole_whatever_its_dates`.
