# Hosts that go back in time

## The problem

A process was rewound to an image of its memory from two seconds before, with its writer still open. Six of six backups exited 0
and didn't restore, and neither did the six after them. There were three holes:

- Pack names come from a counter, so they recurred. A node took a shard of the same name and length for a repeat.
- The ledger passed over what it took for repeats, piece by piece: a pack that was live already, a segment whose number it had seen.
- A host that had acknowledged an epoch went back to before that, and reused a retired pack. The ledger dropped the pin.
  The model then showed a sibling that needs no pin at all: the host goes straight to `Finish`, which names no epoch.

## Options

| Option | Verdict |
|---|---|
| Refuse each bad part: a dead pin, a name in another group | Needed for hosts of 0.2.0, and kept. It misses the `Finish` above, and a late `Release` |
| Number a writer's commits | A count can't tell a repeat from another command in the same place. That is the planted bug `dropped-pin` |
| A random number in each commit | A machine that goes back draws the same numbers again |
| **A hash chain of the commits** | Chosen. One rule for all commands, 32 bytes in an entry, no new round trip |
| The ledger issues each pack's name, bound to its content | Names would never recur, but each object would wait for a commit. Not built |
| Nodes refuse every repeated shard | Simpler than comparing, but a request that the network repeats would then have the writer shun a sound node |

The link travels beside the command and not inside it. A leader of 0.2.0 skips the field, a later one drops it below level 3, and
so the host needn't know the level. The cost is that a writer's commits go one at a time. They nearly always did.

A node reads a shard back only when its name recurs. Comparing has three corners. Two shards of one name may arrive at once, so
they take turns. A node that has lost its shard of a committed object mustn't take a new one from the writer. And a limited upload
arrives in parts with sound checksums, so its last request now carries a digest of the others.

## What is left

If both lives of a host reach only some nodes with a pack of the same name and length, the nodes hold a mixture that was never
acknowledged. Salvage can't tell without a key, and may adopt it. That is the same as a forged pack: later backups verify another
writer's copy before they rely on it, unless they are told not to. A digest of the whole object in each shard would close this, but
changes the shard's header.

## Simulating it

A running task can't be copied, and replaying a recording would have to reproduce every timer. So the image is a twin process
with the same random numbers, whose calls are merged with the original's until it is paused. If the two drift apart they are
clones, which is only a harsher fault.

With nodes that don't compare, seed 30 failed. The planted dropped pin at first got past some 190 seeds, since a collection had to
fall by chance between the image and the return. Once the host's story ran one itself, 2 of 98 seeds caught it. The model finds each within
30,000 states, and has 5.7 million with one return and no bug.

A wrong guess: the model first reported a breach of P3. The undone life had stored a pack, and the other life finished without it.
Nobody is owed that pack, so the model now forgets the promise with the memory.

## An old image of a whole cluster

An image of the only node is a sound cluster in its own eyes. Hosts now send the position and map version that they have seen, and
the leader refuses them if it is behind. Checking the answer on the host instead would let each refused backup commit an `Open`,
until the image had caught up. The leader doesn't halt on a host's word, since any host could then stop all the others. An image
that runs long enough to pass both numbers is not noticed, nor is any by a host that has lost its cache.

## Leases under stalls

Each stall of the leader gave every writer a whole new lease. The leases' clock already stood still during a stall, so that was
deleted. With stalls of 0.6 s every 4.5 s and a lease of 10 s, a crashed backup now enters the index after 12 s, where before it never did.
Longer stalls change the leader, which had the same effect. So the leader tells the other voters who is overdue, and
its successor gives those writers what they had left, but at least three heartbeats.
