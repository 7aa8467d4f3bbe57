# Marking, and what to collect

All figures are from a 32-core virtual machine at a load average of 100 to 190, in a release build without LTO.
Processor time is the steadier measure there, and even that varies by half.

## Marking in bounded memory

Marks for 6 billion chunks don't fit one node, and 28 snapshots a host mustn't cost 28 walks.

- **Ids go to the node that owns their range**, which keeps them in sorted runs on disk and joins them against the
  segments. A Bloom filter was the alternative. It needs RAM in proportion to the store, and can't list the marked
  chunks that are missing, which the assessment of a loss needs.
- **A mark is 8 bytes of the id.** A collision keeps a dead chunk and never loses a live one. Visited trees keep all
  32 bytes, since a collision there would skip a subtree.
- **The index says what a victim holds, not its header.** Headers would save a join. But backups reuse what the index
  offers, and a hostile host's delta may list a chunk that its header doesn't.
- **Nothing is durable but commits.** A member's share has a random token that every message names, so a restart
  fails the round. Saved marks would need their own proof of being complete.

## The second mark rescues only new marks

That is sound only if the copies that the first pass relied on are still there. The ledger refuses to retire after
a loss or a takeover *since the second mark*, which leaves a gap before it:

1. Collector A finds chunk c in its victim V and in pack S, compares them, and copies nothing.
2. Collector B chooses S, relies on V in the same way, and retires S.
3. A condemns, which takes over, marks, finds nothing new, and retires V. Now c is nowhere.

So a round remembers every pack that it relies on, and checks at the second mark that each is still offered.

A rebuilt segment may omit a lost pack's entries. If that pack is found again, the join sees too few of its chunks
until they are put back. So an omitted pack is never a victim, unless it is lost and no snapshot is damaged.

## Where a mark's time goes

`cairn gc --dry-run` on one node with 4.2 M chunks under 102,000 trees, in the node's processor seconds for the mark
and the join together. The join is about 0.9 s of it.

| Version | Seconds |
|---|---|
| The owner of a tree's id reads it | 6.2 to 6.5 |
| The keeper of its pack reads it ("Have the keeper of a pack read its trees") | 4.9 to 6.2 |
| At most a few dozen requests in a batch | 5.3 to 5.9, with 153 threads in place of 218 or more |

We had expected sorting and routing to be the cost. They are under a tenth of the profile. Half was one level of the trees: 8,000
reads of a kilobyte, too far apart to merge, at about 300 µs each, nearly all of it handing work between threads. The
two changes above help little on one node. They are kept because with N members the first would read each pack of
trees N times over, or a tree at a time. What helped was "Let small reads that are asked for together share a
request", in the store: in `cairn-lab prune`, 4.5 s became 3.6 s, though other changes came in between too.

So a mark costs by the tree more than by the chunk, and a fleet of tiny folders marks far fewer chunks a second than
this store, which has 42 to a tree.

## How much waste to leave

`cairn-lab aging --hosts 6 --files 1500 --keep 7 --nights 40`, at 4+2, with a collection each night. One run each.
Backups sent 280 to 290 MB with parity, and 68 MB were live at the end.

| Waste left in packs | All that nodes hold, over live data with parity | Copied forward in all |
|---|---|---|
| 2% | 1.046 | 777 MB |
| 5% | 1.064 | 466 MB |
| 10% | 1.125 | 259 MB |

We keep 5%. At 10% the copying nearly halves, but headers, the index and the nodes' volumes come on top, and the
sixty simulated nights already reach 1.11 against a limit of 1.15.

Packs of 64 KiB or less are stored as copies, at twice the cost of 4+2. At first they were merged only once there were
32, and 31 of them could outweigh a small store. They now go along with any round that has other garbage.

## The window beside a collection: missed

`cairn-lab window --tools cairn:6 --hosts 200 --at-once 30 --files 150 --history 7 --nights 7`, with and without
`--no-expiry`, both at the same time. Medians and ranges of seven nights:

| | With collection | Without |
|---|---|---|
| Window, s, before small reads were batched | 2.21 (1.81-2.90) | 2.74 (1.74-2.93) |
| Window, s, after | 1.26 (0.60-1.51) | 0.78 (0.65-1.37) |
| Nodes' processor time, s, after | 5.15 (4.87-7.03) | 1.65 (1.54-1.71) |
| Clients' processor time, s, after | 2.94 (2.73-3.05) | 2.83 (2.75-2.92) |

The wall times are too noisy to show 10%. The processor times aren't: a round costs 3.5 s, beside 4.5 s for the
window itself, so where clients and nodes share saturated cores the goal is missed. No backup failed or waited.

The profile is flat, and led by thread hand-offs and allocation. A night's backups cost in proportion to what changed,
and a mark in proportion to all that is stored. These hosts are tiny, so each of their 1,600 snapshots has its trees
in a small pack of its own, and the walk comes back to that pack once for each level. Two things not tried: read a
pack's trees all at once and keep them for the later levels; and keep the lists of children from round to round.
