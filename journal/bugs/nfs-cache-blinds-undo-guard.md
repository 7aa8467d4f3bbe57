# NFS's cache blinded the guard of a restore

**Found by** an independent test of `cairn serve` on NFS, by a model.

**How it showed.** Another machine appended to a file after the undo point was saved. The restore replaced it, and the undo lacked the new line.

**Cause.** The guard took the attributes that the mount had cached.

**Fix.** Every look of the guard and of an undo asks the file server.

**Test.** Only a script against a real NFS server.
