# A missing optional disk failed every backup of a stopped guest

**Found by** an independent test of the fixes for guests, by a model.

**How it showed.** A guest with an absent disk with `startupPolicy="optional"` was saved while it ran, and not at all once it was shut off.

**Cause.** Only the disks for a running guest's next start were asked whether they are optional.

**Fix.** A stopped guest's disks are asked too. One that the parent had is a loss, like any disk that has gone.

**Test.** `a_stopped_guest_is_saved_without_an_optional_disk_that_is_absent`.
