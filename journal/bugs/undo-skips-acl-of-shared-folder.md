# An undo left a set-gid folder's restored ACL

**Found by** an independent test of `cairn serve`, by a model.

**How it showed.** A former collaborator kept the right to write, and the undo was `done`.

**Cause.** Such a folder stayed out of the archive, since tar would have cleared its set-gid bit.

**Fix.** [The undo no longer uses tar](../undo-points.md). The list has each folder's ACLs, which are set before its group and mode are given back.

**Test.** `an_undo_takes_back_only_what_the_restore_did`.
