# The limits of trust, erasure and the host's kernel

Release 0.6.0 listed the following among its open bugs. An independent review, by a model, argued that no program can close them. This entry gives each argument and its bound.
Each has moved to [the limits](../docs/reference/limits.md) and keeps its expected failure, if it had one. Other entries cover [reading](limits-of-reading.md), [guests](limits-of-guests.md) and [the cluster](limits-of-the-cluster.md).

Most of the arguments have one form. Two histories leave a program with the same bytes, and need different answers.

| Limit | Why it stays | Bound |
|---|---|---|
| The admin's credential can't be revoked | After the loss of every node, that credential and a mirror must suffice to get the data back. So the credential opens the mirror with no one to ask, and a leaked copy is the same bytes as the owner's | The credential is needed only for a few commands, so it can stay offline |
| An old node can pose as a new one after a fill | Hosts must reach the filled cluster with the credentials that they have, which trust the authority that signed the old nodes. The filled cluster can't tell hosts anything before they have reached it | It takes an old node's key and a new node's address |
| A fill undoes a revocation that the mirror never got | The mirror is the same bytes whether or not the lost cluster revoked someone later | The revocation exits 3 if a mirror wasn't told |
| A fill brings back data whose erasure the mirror never got | Likewise | The erasure exits 3 if a mirror wasn't told |
| Erased data stays in a snapshot that only the mirror has | Its objects may be under an object lock, whose purpose is that no credential can change them | The erasure names the snapshot and exits 3. It goes with the mirror's delay |
| A host can't tell which version of an erased snapshot is in force | Both versions were once in force. Only the nodes know which is now | Nodes are trusted by design, and the host is offered nothing but a real version of its own snapshot |
| A customer's restore holds the host's key | The worker must decrypt, and must have the customer's ids so that the kernel checks each write. It could be split into two processes, but the kernel would still be what keeps them apart | The kernel refuses to trace it |
| A backup without root can crowd out another program's inotify watches | The kernel gives no count of a user's free watches, and can't take one back on another program's behalf | The backup takes at most half |
| A fast writer can fill a thin pool, a Btrfs or a ZFS before the job gives up its snapshot | These stores reserve nothing for a snapshot, so any watcher runs behind the writer. Stopping the writer would harm it as much | One look of the watcher, and the time to remove the snapshot |

The README's older rows are of the same form. A lost key is gone, a node that was declared gone is a falsehood that the program was told, and a bit that flips before it is hashed is the only version that the program ever saw.
