# Four faults of the cluster that no program can end

Each was on the list of known issues. For each, two histories call for different answers, and leave the cluster with the same knowledge, or the work takes time that a fault needn't grant. Their expected failures stay.

## What is left of a lost pack is exposed for a while

A pack with fewer than `k` shards determines none of its parity, so its chunks are protected only once they have been read and written anew. That takes time and room. A disk can fail in any time above zero, and a store can have no room.

**Bound.** The copying begins five minutes after the damage is known, plus one mark of the store. It has [the first claim on free room](room-after-a-loss.md), outside the reserves.

The five minutes could be none, but a shelf that is unplugged for a minute would then have its whole content copied, and its snapshots marked as unverified. The mark could be skipped by copying dead chunks too, which takes the room of live ones.
The reserve could be spent, but a store without one can't collect, and so would stay full for good.

## Wrong parity counts as healthy until it is read

A node sees only its own shard, and any bytes are a valid shard of some pack. So telling takes reading more than `k` shards, and `healthy` could only wait for that to be done for every new pack. That doubles the work of the disks in each backup window.
It would also prove nothing against the host that it is meant for. Nodes have no keys, so a host that lies can as well send wrong data with right parity, and an honest host checks its parity in the buffers that it sends.

**Bound.** Parity is compared before a second host relies on a pack, when collection copies from it, by `check --read-data`, and by the first scrub, within 14 days. Until then only the lying host's own snapshots depend on it.

## A change on an old image of the first node

An image from before the others joined is, byte for byte, a cluster of one node that has just restarted. That cluster must accept changes, so the image does too, until another node calls it. Two histories have then confirmed different things.
Choosing either would silently undo a confirmed change.

**Bound.** It takes an image from before the cluster grew, started while no other node can call it. The ledger halts when they meet, so nothing is deleted, and `cairn recover` merges the two.

## A backup that failed may be listed later

The leader commits a snapshot, and then waits for most of the members to acknowledge it. If they have gone meanwhile, the host must be told something. It can't be success, since a recovery among those members would lack the snapshot.
Taking the commit back needs the same members. And any answer can be lost on its way, which leaves the host with a failure and the ledger with a snapshot, whatever the protocol.

**Bound.** The error is on the safe side: such a snapshot is complete, and restores like any other. The leader checks that most nodes are up before it commits, so they must fail within that one commit.
