# A restore set the attributes of a mount that the backup left out

Scripts: `restore-locks-left-out-share`. Found by an independent test of restores, jobs and losses, by a model.

**How it showed.** After `backup -x`, a restore in place made the top of a live FUSE share root's, with mode 0.

**Cause.** The empty folder that stands for such a mount has what the kernel remembers, which for a fresh FUSE root is
zeros, and never has ACLs. The restore took it for a real folder.

**Fix.** An existing folder that the snapshot records as left out keeps its attributes. The backup doesn't believe a
mode and time of zero.

**Test.** `a_mount_that_was_left_out_keeps_its_attributes`. Only the script uses FUSE.
