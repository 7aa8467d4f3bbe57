# Erasing one customer from a host's snapshots

## The problem

A shared host has one snapshot for hundreds of customers. To erase one of them, the admin had to forget everybody's history.
The trees are easy to rewrite. The hard part is that a snapshot's id is the hash of its record, which names the root, and that holds, panels and later
records refer to that id. The record also lies in four places: the ledger, the nodes' disks, the mirror, and old copies of each.

## Where the new root lives

These were compared on paper.

| Option | Verdict |
|---|---|
| New snapshots with new ids, and forget the old | Holds and the losses in later records would dangle, and a held snapshot can't be forgotten |
| A list of erased paths that readers apply | Nodes have no keys, so collection would go on marking the data |
| A table of new roots in the ledger | A recovery from the shards alone would list the old roots. The mirror's rows would need a new format, and the records would keep the names of flawed files |
| **A new record that names the old id** | Chosen. It travels wherever records do, and one rule settles every meeting of two: the later revision counts |

The price is that a revised id is no longer a hash. A host could store an uncommitted record that claims another's id, and wait for a recovery. So a revision carries a keyed hash
from the admin's key, which the admin's commands check. A host's commands can't check it, but they open only records that were sealed with its own key.

## Where the old root waits

A table of its own would have needed the grace period, the lock, holds, pins, damage, `gc --purge`, the inventory and the mirror's protection all over again.
The old record goes into the trash instead, under an id of its own, and running writers that had pinned the snapshot are pointed at that. What had to change is only
that holds look at the id which it once had, and that nothing lists it again.

An undo could have moved the old record back. But a recovery that found both records would then need to know which happened last, so an undo is one more revision.

A record is stored before it is committed, so a recovery can meet a revision that never was, long after its chunks have gone. Nothing on the disks tells that from a committed one
whose listings were lost. To fall back unasked could undo an erasure, so the check names the snapshot, which stops all deletion, and the admin chooses with `--mend`.

In the mirror, each record has a row of its own, and the former one counts as forgotten. Replacing the row would have let someone with the admin's key erase everything, push, and destroy the
cluster within the lock.

## Patches

A region is stored whole if one of its bases is a chunk of the erased paths in any record, former ones included, so a run that follows a killed one knows as much. That misses a base from a
version that has expired. A backup takes bases from another file in two cases: a moved inode, and a neighbour whose name differs only in its digits. For those neighbours, every base that no
kept snapshot shows as their own counts as erased. To apply that to all files would store most patches of every database whole, in every snapshot, so the moved file is a stated limit.

## Second views

The first version took a second view for a mere note in the record. A trial with a home that was mounted into its jail restored all 300 files from the jail after the purge: a view has its own entry in the
tree. Each snapshot's views now add to its own paths, and to no other's, since a jail may have been another customer's on another day.

## Running backups

A backup that began before the commit builds on the former parent. Evicting it would end a stream for good, so the erasure waits for it and makes another pass.

## The floor

Any file may rest on the erased data, so the floor is one read of each distinct tree chunk of the host. The scan does that, 256 at a time. The erased subtree and the
folders above it are read once or twice more.
