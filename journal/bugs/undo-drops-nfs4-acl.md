# An undo dropped an ACL on NFS 4

**Found by** an independent test of `cairn serve` on NFS, by a model.

**How it showed.** The web server was locked out of a file, and its whole group could read it.

**Cause.** Tar extracts only POSIX ACLs and the user's xattrs.

**Fix.** [The undo no longer uses tar](../undo-points.md). It saves `system.nfs4_acl` too, and sets it after the mode.

**Test.** Only a script against a real NFS server. POSIX ACLs take the same path, in `an_undo_takes_back_only_what_the_restore_did`.
