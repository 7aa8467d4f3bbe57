# `restore --delete` prunes a changed mount behind a named symlink

Scripts: `delete-behind-link-misses-mount`. Found by an independent test of the fixes to restores, by a model.

**How it showed.** A named link led into a bind mount that now showed another folder, or TARGET was the link and a disk below it was gone.
Files that no backup had seen were deleted, with exit 0.

**Cause.** The backup noted a link's mount only if the link ended at a mount point or on another device. The restore took itself to be in
place only if TARGET's real path was the prefix.

**Fix.** Every followed link's mount is noted, and the prefix's real path counts too.

**Test.** `a_changed_mount_behind_a_named_link_is_spared`.
