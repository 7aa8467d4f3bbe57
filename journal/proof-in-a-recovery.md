# What a recovery can prove

## The problem

A recovery warned of missing snapshots only if it found evidence of lost commits. That evidence is on the lost nodes, so
[the worst disasters exited 0](bugs/minority-of-voters-hides-missing-snapshots.md).

## Options

| Option | Verdict |
|---|---|
| Always exit 3 | A warning that always comes tells nothing |
| Demand most voters' logs | The usual recovery has lost just those, and its other nodes may know every commit |
| Judge a node by what it had when its process started | An emptied node that restarts once more passes for an old one |
| **Two proofs, either of which keeps every snapshot** | Chosen |

## The design

*Every commit is known* if the nodes that may have forgotten something couldn't have confirmed one alone. A voter remembers if its log is whole, and any node does if its process has caught up with a leader. A copy that has the halt is complete too.

*Every record is found* if few nodes have lost shards. That is recorded, not inferred: each disk lists the node's disks, and an id leaves the list only when repair has found nothing missing. So one replaced disk of twelve shows, even with a new `data/`.

Without either proof the recovery exits 3. While many nodes are away it also deletes nothing, since a shard that it can't account for may belong to a snapshot that they know.

Neither proof covers disks that went back to old images, which only other nodes' evidence can show.
