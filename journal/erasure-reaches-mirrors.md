# How an erasure reaches the mirrors

**The problem.** An erasure that exited 0 still showed in the mirror until the next push.

**Notes, which failed.** The erasure left a note, and a fill repeated it at its end. Each reader would have had to apply the notes too, and each had cases of its own: a rotten note, a second erasure, an undo, a second fill, a take-over.

**A plain push, which was ruled out.** It would send a day's backups first. It would also turn a copy that was made once into a current one, and start the expiry of its snapshots.

**The choice.** `erase`, `--undo` and `--mend` exit 0 only once each known mirror's manifest has the cluster's version of every snapshot that both have. A push with `Aim::Revise` lists only those snapshots, dates only the versions that it replaces,
and drops nothing. Readers and fills need nothing new, and the manifest's spare copies guard against rot.

The ledger notes how far each mirror has come, so mirrors that can't be reached together are told one by one. One that is away can't be searched, so each such run exits 3, and says whether it has been told.

**Costs.** An erasure waits for a push that is under way, and then marks each mirror's snapshots once.

**Left.** A snapshot that only a mirror has can't be revised: the nodes have no key, and the admin's process doesn't write to mirrors. It is named, and the command exits 3.
