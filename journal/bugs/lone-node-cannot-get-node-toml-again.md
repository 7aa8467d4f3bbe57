# An only node couldn't get its `node.toml` again

**Found by** an independent test of recovery, by a model.

**How it showed.** A cluster of one node lost its system disk. Its data and `admin.toml` were whole, but no backup could be read.

**Cause.** Only `init` and `node invite` signed a node's certificate, and an invitation needs a leader.

**Fix.** `cairn node reissue` signs one for the node that the disks' labels name, after checking that they are this credential's cluster's. The domain comes from the leader or the admin, the role also from the
ledger on the disk, and the list of disks from the node's notes of its mounts. It refuses a node that runs or was removed.

A filled cluster's certificates name its first ledger. That comes from the note beside `data/`, or from any node that answers and fits the ledger on the disk.
Failing both, and with `--alone`, it is that ledger's own id if it was filled, and the command says that other nodes may refuse it. The first attempt told a fill from a recovery by the ledger's witnesses, but a fill has those too.

Keeping the key on the data disks was rejected, since a disk that is sent back for repair would then admit its finder to the cluster.

**Cost.** The admin's credential must be on the node's machine for the moment that the command runs.

**Test.** The first three in `lost_settings`.
