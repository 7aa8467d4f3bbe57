# A ledger replica on every node, and a ledger that enforces the fence itself

## The problem

Four rules need a node that isn't the leader to know the ledger's state: sealing (5), "present" only as of an
epoch (9), deletion (16) and repair (19). Confinement adds a fifth: a node must know whose writer a shard
belongs to. The design leaves open how they learn it.

## Options

These were compared on paper. Only the last was built.

| Option | Cost | Why not |
|---|---|---|
| Ask the leader each time | A round trip on every put and lookup | Puts the leader on the bulk path |
| Signed grants, and a seal record on each node's disk | A signature check per put, a synced write per seal | An old disk forgets the seal, so it needs the ledger after a restart anyway |
| A replica on every node | Each node applies each commit | Chosen |

With a replica, a seal is no message at all. A node checks that the writer is open *after* its sync, and lists
the writer's packs only once its replica has passed the close, so every acknowledged shard is in the list. A
restarted node catches up before it serves, which makes that hold for an old disk too.

The ledger lists live packs by (writer, group), not only by writer. That costs a few bytes a writer, and lets a
node with an empty disk work out what it should hold without reading the 290 GB index.

## Decisions inside the state machine

- **The drain and the pins are checked by the ledger.** `Mark` is refused while a backup hasn't acknowledged,
  and records the pinned victims at that position; `Retire` takes no list. A collector can't get these wrong.
- **Any loss since the mark refuses `Retire`.** The rule asks only for a loss of a surviving copy. Knowing which
  packs those are would put the collector's plan into the log, to save one round after a rare event.
- **Small objects get a group of their own**, with code 1+m, rather than a second layout inside a group. Every
  object then has a shard in every slot, and repair, salvage and reads have one case.
- **A narrower code gives up data shards, not parity** (4+2, 3+2, 2+2, 1+2, 1+1). So only groups of copies ever
  lack redundancy, and widening those is adding a slot.
- **An acknowledgement of an epoch is sent apart from checkpoints.** It waits for no upload, so a throttled
  backup drains in one heartbeat.

## A wrong guess

`Pin` first replaced the writer's earlier pin. A late repeat of the command, after a change of leader, would
then have released the segments that its caller was reading. Pins now add up until the writer ends.
