# An undo that knows what the restore did

## The problem

An undo ran GNU tar over the home. Independent tests found ten faults that came from that. Tar writes under the real names, so a full disk or a kill cut files short. It takes no guard, so it overwrote later work.
It sets the attributes of every folder in the archive, knows no NFS 4 ACL, and reports only in words. Nothing verified the archive, and the customer could stop the process.

## Options

| Question | Options | Choice |
|---|---|---|
| What saves and puts back? | Tar into a staging folder needs room for everything at once, and can't rename across mounts. The restore engine reads chunks from a cluster, which an undo must not need | Our own code: one file of contents, and a list. Each file comes back as a draft that is renamed |
| How does an undo know later work? | A look at each file as the restore ends takes an edit made during the restore for the restore's own, and a killed restore leaves no such note | The list says beforehand what the task means to leave: the snapshot's size, time and mode, and for a folder a hash of its ACLs and xattrs |
| What happens to later work? | Overwriting it, with a copy in the undo's own point, is what 0.5.0 did. Customers didn't learn of either | It stays, and is named. A path that is absent is put back, so moving the file away and undoing again needs no new option |
| What bounds the points? | Dropping old ones loses the only copy of an edit | [A task is refused](bugs/sixth-restore-drops-first-undo.md) |
| The points of 0.5.0 | Keeping tar for them would keep its faults | They are read into the same records. They don't say what the restore left, so their undo replaces each listed file, as it used to |

## What stays

An edit that keeps a file's size, time and mode passes for the restore's, and is then only in the undo's own point. On a share, [a write through a descriptor that was open already](bugs/write-to-replaced-file-is-lost.md) is lost.

An undo needs room for its largest file beside the restored one. If a saved file had other names, it lists the home to find them.
