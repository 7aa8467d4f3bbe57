# An undo traded a whole snapshot for a damaged version

**Found** by an independent test of erasures and the mirror, by a model.

**How it showed.** A pack was lost that only the version before an erasure needed. The undo exited with 0, nothing of the snapshot could be read, and collection then destroyed the whole version.

**Cause.** The undo never asked whether its goal was whole.

**Fix.** A damaged goal never replaces a whole snapshot. It replaces a damaged one only if it lists all that one does, in the same chunks. The leader refuses the first case too, which covers a loss between the look and the commit, and older programs.
A refused undo sets the hold `refused-undo`, and the admin can read a former version by its own id.

| Other way | Why not |
|---|---|
| An option that swaps the versions anyway | The snapshot's other customers would be unreadable meanwhile |
| Graft what is left onto the present version | The snapshot would be damaged, and a restore in place would treat all of it so |
| Refuse, and keep nothing | The grace period would end what is left of a customer who was erased by mistake |

**Cost.** The hold also keeps those snapshots from expiring until it is released.

**Test.** `an_undo_leaves_a_whole_snapshot_alone_and_keeps_its_damaged_former_version_readable`.
