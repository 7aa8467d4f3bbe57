# A call that hung barred the folder that replaced its own

Scripts: `hung-call-bars-replaced-folder`. Found by an independent test of the mirror's fixes, by a model.

**How it showed.** A sound copy was mounted where a dead mirror had been, and every push failed until the node was
restarted.

**Cause.** The new rule that no call follows one that hangs went by the path.

**Fix.** It goes by the folder's device and inode, and for opening by the mounts on the way.

**Test.** The test in `buckets/folder.rs`.
