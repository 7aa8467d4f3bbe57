# The undo of a point of 0.5.0 couldn't be undone for folders

**Found by** an independent test of the new code before its release, by a model.

**How it showed.** Each was named as changed.

**Cause.** The hash of their xattrs wasn't worked out.

**Fix.** It is, from the sorted xattrs without plain ACLs.

**Test.** `an_undo_point_that_gnu_tar_wrote_is_put_back`.
