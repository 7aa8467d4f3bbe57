# An erasure missed a guest's former name

Found by an independent test of the reports, by a model.

**How it showed.** It exited 0, and the same series still gave the disk under the old name.

**Cause.** The folders' listings differ, and the series was not looked at.

**Fix.** Every other folder of that series is named, with exit 3.

**Test.** `a_disk_that_was_saved_over_an_erased_one_keeps_none_of_its_blocks`.
