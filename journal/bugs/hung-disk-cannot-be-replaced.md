# A hung disk couldn't be replaced or retired

**Found by** an independent test of the storage nodes, by a model.

**How it showed.** The node stayed failed after an empty disk was mounted at the path.

**Cause.** The bay waited for its one stuck call for ever.

**Fix.** While a disk is silent, another thread asks which mount is at the path. The bay leaves the old disk behind once that
changes, or the path is unlisted and nothing needs it.

**Cost.** The stuck threads stay until their calls return.

**Test.** `disks::a_disk_that_hangs_can_be_replaced`.
