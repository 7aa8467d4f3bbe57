# A queue that reused a name made every backup exit 3

Scripts: `reused-name-fails-every-backup`. Found by an independent test of the fix for [swaps](file-dodges-every-look.md), by a model. That fix had caused it.

**How it showed.** A program renamed `job.tmp` to `job` and then to `job.run`, and removed it, 50 times a second. Five backups of five exited 3.

**Cause.** Two moves in a row may be a swap, so a double stayed at `job`. The next round's file met that double, and what left was then taken for a file of unknown age.

**Fix.** What leaves is only as old as the older of the two that it may be. Between looks, each pending half of a swap is ruled out under its folder's lock.

**Test.** Two cases of `a_sweep_is_sound_only_if_all_that_left_in_it_is_saved_or_new`.
