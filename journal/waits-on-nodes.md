# Waits on nodes, and who takes part in a round

## The problem

Collection hung for the whole cluster in four ways, and `status` named nothing. The network gives up on a dead peer, but waits for as
long as a live one works on a request, and each of these peers was alive.

| Fault | What waited |
|---|---|
| A drain ended during a round | The removed node is refused the log, so its steps and its sweep waited for a position that never came |
| One disk was full | Its sweep failed every two seconds, and `AwaitSweep` answered only success |
| One SSD hung | Enlisting lists the bookmarks, and every step uses the sets |
| Two followers couldn't reach each other | Nothing hung, but all twelve attempts took the same nodes |

## Options

| Option | Verdict |
|---|---|
| A timeout on each step | Not built. A step rightly takes from a millisecond to hours, so any limit is a guess |
| End the wait as soon as the map says "down" | Not built. A stall of 1.3 s marks a node down, and would cost up to five minutes of marks |
| End it when the node leaves, or stays down for a quarter of a lease | Chosen. It reuses the leader's one judgement of a node |
| Leave out the node whose step failed | Not built. With one node that nobody reaches, every *other* node's step fails first |
| Have each worker call every other before the roster is fixed | Chosen: 16,384 tiny calls at the limit of 128 workers. It misses a path that drops only large packets |

The coordinator watches the whole roster during a step, since a worker that has done its part still serves index lookups and shards.
A worker notes by itself that its disk failed a set, because the error may surface on the node that sent it a parcel.

## "More nodes are down than the code bears"

This was seen once, on nine nodes in three racks, and no log of it was kept. The cause below was found by reading, and then staged
(`a_round_outlives_a_rack_though_a_slot_has_just_moved_there`). It gives that message under faults that `bears` allowed, but nothing
proves that it was the cause that time.

A job gave up if an attempt failed as `Unavailable` and the map had data out of reach for a lease. Killing a worker gives the first.
The second is a *doubt*: a moving slot counts as away if either of its nodes is. The leader may move a slot to a node that has died in
the moment before it notices, and a rack then seems to take three slots of a 4+2 group, though every shard can be read.

The first fix used the doubt only to explain the twelfth failure. Then a cluster that really lacks nodes took over two minutes to say
so, which an existing test refuses. Now a job gives up only if the same nodes were down when the attempt began.

## The split

`mark` is generic over a `Job`, which brings its own sets and parcel records. Collection and the assessment are the two jobs, so the
flag `trace` is gone. Steps travel under one method, by name, because a generic method's name can't be made at compile time. All
method names are new: parcels have a frozen encoding, and a 0.2.0 worker would misread them. A node that doesn't know `enlist` is left out.

The first version of the drain test never reached its case: the round's own writer holds groups, and a drain that moves those waits
for the round. The test now drains a node outside them.
