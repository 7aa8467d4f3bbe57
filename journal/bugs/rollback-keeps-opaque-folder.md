# A folder kept `trusted.*` xattrs that the snapshot lacked

**Found by** an independent test of the targets of restores, by a model.

**How it showed.** An overlay's upper folder stayed opaque after it was rolled back.

**Cause.** Only `user.*` and ACLs were taken off.

**Fix.** `trusted.*` is too.

**Test.** `reading::keeping::a_folder_loses_the_trusted_xattrs_that_it_has_gained`.
