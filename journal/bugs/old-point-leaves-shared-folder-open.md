# A point of 0.5.0 left a set-gid folder open

**Found by** an independent test of the new code before its release, by a model.

**How it showed.** Its undo was `done`, with the restore's mode on the folder.

**Cause.** Folders that the archive lacks were only passed through.

**Fix.** Within the task's paths they get the list's mode and group.

**Test.** Only a script with 0.5.0.
