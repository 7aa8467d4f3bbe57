# An undo cut files short on a full disk

**Found by** an independent test of `cairn serve`, by a model.

**How it showed.** With over 1,000 files of the web server's in the point, it didn't even say so. An undo that was killed cut files short too, and each undo broke hard links to files that the restore had left alone.

**Cause.** Tar writes under the real names, and the lack of space was sought only among its first 1,000 complaints.

**Fix.** [The undo no longer uses tar](../undo-points.md). Each file is renamed into place whole, and is linked again to any of its names that is still as it was.

**Test.** `an_undo_that_runs_out_of_space_fails_and_can_be_run_again` and `an_undo_takes_back_only_what_the_restore_did`.
