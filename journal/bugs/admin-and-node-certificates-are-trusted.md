# A node's certificate can retire any pack, and the admin's can't be revoked

A6 of the list of known bugs. Found by a review of the design, by a model.

**How it showed.** By reading alone. `docs/design/security.md` states both limits.

**Cause.** The ledger has no key, so it can't check a mark, and must take a leader's word. Every key and certificate derives from the admin's key.

**Fix.** The leader takes `Retire` only from its own process, so a copy of a certificate can't send it (`lock.rs` in the simulation). A program that
speaks Raft with one can. Raft assumes that voters don't lie, and the only defence, in `journal/roles.md`, would keep every retired pack for the length of the lock.

To revoke the admin's certificate would end nothing: its holder has the key that signs a new one, and that opens every backup. That takes a new key,
and so a new cluster. Hosts' certificates don't expire on purpose (`journal/certificates.md`), and can be revoked.

No check at Raft's door can close the first. A node's key lies on its machine, so whoever has the machine is that node to every other, and may win an election. The mark that it then claims can't be
checked without keys, and nor can the ledger's age, on which the lock runs. So each node would have to keep a lock and a clock of its own, and its retired shards for that long. That is possible, and
wasn't built: it doubles the time until space comes back, and a full cluster could no longer collect its way out.

**What was built.** `cairn operator revoke admin`, as a flag in the ledger of level 4. On the real programs the leaked copy could then neither restore from the cluster nor run `recover`. But it still restored
from the mirror, which asks for no certificate. And the true admin, whose file is the same, was locked out for good: no `host add`, no `recover`. A successor's certificate would come from an authority that the thief can derive
(`Authority::from_seed`), as can any node's. So a fix needs a new authority on every machine, and new keys for every backup. It was left out.

**What no fix can reach.** The admin's file and a mirror must be enough to restore everything, since they are all that is left after a disaster. So whoever has copied both has everything up to that day, whatever is
replaced afterwards. A new admin key could protect only later backups, and only with a new authority on every machine and a new secret for the fleet, which renames every chunk. That is a new cluster, as the manual says.
[Hosts' own keys](../host-identity.md) still derive from the admin's for that reason.

Nor can any rule inside the cluster keep data from those who control more nodes than the code has parity: they can simply empty their disks. Against fewer, the lock on each node that is described above would work, at the
price named there. A mirror under object lock, in another account, outlasts both, and is what the manual advises.

These are limits of the threat model. The script shows the second.
