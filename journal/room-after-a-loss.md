# Who gets the free room after a loss

What is left of a lost pack has no parity, and may be the only copy of old data. A backup's data still exists on its host. Yet the copies came last in a round, and were skipped unless most nodes had room for half of their free space again.
So in a nearly full store backups took the last room, and the next lost disk took more of the remains.

## The rule

The copies may take all room that a backup could, and go first. They never take a reserve, since they free nothing, and collection needs that to get the store out of being full.

| Part | How | What else was weighed |
|---|---|---|
| Backups leave the room | The leader marks a node as full while its room is below its share of the *claim* | A larger reserve on each node. A node can't know whether the copies have been made, so that would have needed a stored field |
| The size of the claim | The lost packs' share of their groups at first, and what the mark finds after that | The average pack of the store gave half the truth, since half of all packs are tiny ones of trees |
| The copies leave the reserve | Batches of their own, sized by the fullest node that takes part, less what that has yet to rebuild | Having nodes refuse these writes like a backup's. That leaves partial packs behind, and knows nothing of repair |
| Nodes without room | They are barred from the batch's groups, at the price of a narrower code | Waiting for all nodes. After a loss the replaced nodes are the empty ones, and backups would have written there |
| What doesn't fit | It follows each batch of garbage, and the leader starts a round when there is room again | The next scheduled round. There may be no schedule |

## What the claim must not do

A chunk that can't be read counts as a remnant in every round. If each round claimed room for those, a store with lasting damage would refuse backups every night. So a round only lowers the claim, unless it has really run out of room.
For the same reason a new leader estimates a claim only if no round has raised a fence since the loss. If one has, and copies are still to be made, backups compete with them until that leader's own round, five minutes later.

The leader may narrow a maintenance writer's group by its parity, to spare full nodes, and nodes turn full as the copies arrive. A batch is sized for that narrowest code, which is half of the room at 4+2.
A tight store therefore takes several batches, each of which reads the index.
Chunks that can't be read fill such batches in every round, so [a futile one is followed by a batch of garbage](bugs/garbage-waits-for-unreadable-remnants.md).

## Tests

In the simulation's `collection::remnants`, six full nodes lose half of their shards. A backup is refused while three nodes are empty, the copies fill those up to their reserves and no further, and after a `forget` the store collects and takes backups.
