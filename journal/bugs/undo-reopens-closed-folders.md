# An undo opened folders that the customer had closed

**Found by** an independent test of `cairn serve`, by a model.

**How it showed.** After a restore of one file the customer closed the home. The undo gave it its earlier mode and ACL.

**Cause.** Every folder on the way was in the archive.

**Fix.** [The undo no longer uses tar](../undo-points.md). A folder gets its rights back only if the restore changed them, and they are still the restore's.

**Test.** `an_undo_takes_back_only_what_the_restore_did`.
