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
- **A share is soft state.** It has a random token that every message names, so a restart fails the attempt. At first
  that failed the round; see "Resuming a round".

## The second mark rescues only new marks

That is sound only if the copies that the first pass relied on are still there. The ledger refuses to retire after
a loss or a takeover *since the second mark*, which leaves a gap before it:

1. Collector A finds chunk c in its victim V and in pack S, compares them, and copies nothing.
2. Collector B chooses S, relies on V in the same way, and retires S.
3. A condemns, which takes over, marks, finds nothing new, and retires V. Now c is nowhere.

So a round remembers every pack that it relies on, and checks at the second mark that each is still offered.

A rebuilt segment may omit a lost pack's entries. If that pack is found again, the join sees too few of its chunks
until they are put back. So an omitted pack is never a victim, unless it is lost and no snapshot is damaged.
The ledger also refuses to condemn one that has been found again. We learned that the two guards overlap by removing
the round's: its test then fails only on the count of spared victims.

That was not the whole case, as a later reading of the code showed. A pack that is lost, omitted and needless is a victim, and the
first plan sees none of its entries. If it is then found and reindexed, it is no longer omitted, so both guards pass it. A backup
reuses one of its chunks, the rescue skips that chunk as an old mark, and the pack is retired: a complete backup that doesn't restore.
A victim chosen as lost now stays if it has been found, or if anything else has been lost since
(`a_lost_victim_that_is_found_and_reused_in_mid_round_stays`). Neither the model nor the simulation had found this.

That fix took every lost victim for a needless one, but the tally chooses lost packs too. A pack that is omitted in the round's view,
and then found, reindexed and lost again before the choice, is tallied too low and no longer counts as omitted. It was retired while a
damaged snapshot needed it, so its shards could not come back. Needless losses now have a condition of their own, and only they may go
while omitted (`a_pack_that_is_found_and_lost_again_during_the_tally_stays_for_its_snapshot`).

All these guards trust the ledger's word that a pack isn't omitted, and a third reading found that word wrong. The job that puts entries
back reported every pack that it was given, also one that it couldn't read. The ledger ignores the report for a lost pack, but not if the
pack has been found once more by then. Its entries then stayed out for good, and the next round retired it while a snapshot needed it.
Reporting only the packs that were read mended that case (`a_pack_that_is_away_while_it_is_reindexed_stays_omitted`), but a report
that arrives late could still answer a newer omission. So the ledger now keeps each omission's position, and a report counts only for
those from before its job began. That covers both (`a_late_report_of_reindexing_does_not_answer_a_newer_omission`).

Three readings found three faults in this one corner, which takes damage beyond the code and shards that come back. In 500 seeds the
simulation found a lost pack again only nine times, so it is the least tested part of collection.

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

We kept 5%, until [garbage.md](garbage.md). At 10% the copying nearly halves, but headers, the index and the nodes' volumes come on top, and the
sixty simulated nights already reach 1.11 against a limit of 1.15.

Packs of 64 KiB or less are stored as copies, at twice the cost of 4+2. At first they were merged only once there were
32, and 31 of them could outweigh a small store. They now go along with any round that has other garbage.

## The window beside a collection: the first miss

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
in a small pack of its own, and the walk comes back to that pack once for each level. That left two ideas: read a
pack's trees all at once and keep them for the later levels; and keep the lists of children from round to round.

## Remembering children

The profile of the nodes was flat again. Waking threads led with about 20%, then `malloc` and `free` with about 13%;
hashing trees was under 1%. That is the price of a request, and the cure is fewer of them.

| Option | Reads in a round | Outcome |
|---|---|---|
| Read each level's trees | one for each pack and level | what we had |
| Read a pack's trees at once | one or two for each pack | Not built. It still grows with the history, and needs each pack's header, which doesn't say which chunks are trees |
| Keep each tree's children | only the new trees | chosen: "Remember the children of trees from round to round" |

The member that owns a tree's id keeps the list, so a known tree needs no index lookup either. The lists are one more
sorted set, with the same checksummed blocks as the marks, and no stored format: a restart forgets them. Each round writes
the lists that it visits to a new set, so dead ones drop out. A list carries its length, so one that is cut short is a miss.
Members no longer rotate from round to round, or none would own what it remembers.

A remembered list would let a round pass a tree that has since been lost. That is safe, since what lies below is still
marked, but rule 14 asks for a stop. So while any pack is lost, nothing is recalled.

The same commit stops handing raw reads to another thread. A night's processor seconds on the nodes, from `cairn-lab window
--at-once 100 --files 200 --nights 4 --seed 7`, before and after at the same time, with data in memory. One run each:

| Cluster and fleet | Without a round | Before | After, first round | After, later rounds |
|---|---|---|---|---|
| One node, 400 hosts, 6 snapshots each | 0.7-0.8 | 3.6-8.8 | 2.7 | 2.1-2.7 |
| Six nodes, the same | 2.2-2.7 | 7.9-9.6 | 9.3 | 6.6-7.3 |
| One node, 300 hosts, 20 snapshots each | 0.4-1.2 | 11.2-14.8 | 6.5 | 1.9-2.4 |

"Before" is built with LTO, and "after" only in the last row. With a short history on six nodes the mark was never most of
the cost. Those rounds copy 107 to 112 MB to gain 30 MB, since a night's garbage is about as much as the waste that we
tolerate, and is spread over nearly every pack. Writing and punching volumes is 11% of their profile. We left both
thresholds alone: the table of waste above shows what they buy, and the limit of 1.15 has little room.

### Marking as the store grows

`cairn-lab prune --rounds 1`, one node, one run a row unless a range is given. The first two of its three dry runs read every tree,
since a member hands on its lists only once the round's writer is settled.

| Chunks | Million a second per core, reading every tree | From remembered lists | The node's peak RAM, MiB, filling included |
|---|---|---|---|
| 4.3 M, with LTO | 0.83-1.01 | 2.42 | 460 |
| 4.3 M, four runs | 0.60-0.98 | 1.82-2.03 | 480-562 |
| 17 M | 0.79-0.81 | 1.68 | 736 |
| 35 M | 0.78-0.87 | 1.56 | 839 |

So a node's first round misses 1 M on this loaded machine, and later ones pass. RAM rises by two thirds for eight times the store, as the
sets reach their 32 MiB, and the index server's two bytes a chunk account for 60 MB. We haven't seen it level off.

Two searches showed in the profile afterwards: a second bisection for each recalled tree (6% of a night on one node), and
asking for each index entry whether its pack is live (4%). "Spare the join and the sets some searches" removes them. Its
gain is within the noise of these runs.

## Giving way

However cheap, a round at full speed takes several cores from backups. The options, of which we built only the last:

- **A low priority for its threads.** Most of the cost lies in the shared threads that serve reads, often on other nodes.
- **A limit in bytes a second.** The right figure depends on the hardware, and small reads cost by the request.
- **Waiting until the backups end.** A cluster that is never quiet would fill up.
- **Resting nine times as long as each piece took.** It needs no tuning, counts the time that other nodes spend on the piece,
  and backs off further under contention. A round takes at most about ten times as long as on one lane.

"Busy" is more open backups than members, which every node reads from its own replica. One long first backup therefore slows
nothing. A lull must last 100 ms to end a rest, or the gap between two backups would. The machine was too loaded to show
10% in the window's length: it ranged from 0.5 to 1.1 s on nights without any round.

## Resuming a round

Any node fault failed the round, and the independent check saw none end with a fault every five seconds. The simulation shows
it: six slow nodes beside ten backups, where an undisturbed round takes 76 s. One node dies every 5 s for a second, and every
other time it is the leader. After 900 s and 180 faults the round hadn't ended.

Only the last option was built.

| Option | Why not |
|---|---|
| Keep each share on two nodes | It doubles every round's routing and sorting, and does nothing for the coordinator |
| Rebuild one share from the others' lists | It needs a proof that the share is complete, and other ones for the tally and the moves |
| Log each parcel before acknowledging it | A sync for each parcel, and an old disk looks like a short log |
| Save the shares as objects in the store | It would outlive a lost disk. But objects go when their writer is settled, so the ledger would need a writer that changes hands |
| All members save between two steps, and all go back after a fault | Chosen: "Resume an interrupted collection from a bookmark" |

Going back on every member wastes the work of those that didn't fail. In return there is one path for a dead member and a dead
leader, and one question of safety: does every member have the whole file of this name? A bookmark is a full copy, since
sharing the spilled runs would tie their lifetimes to it.

### A fence is never inherited

Between two coordinators the victims are offered again, so each attempt condemns, drains and marks anew. The rescue then read
the whole index whenever a backup had committed, and that would have had to fit between two faults.

Our first idea was to keep the victims' unmarked entries from the first plan, and look new marks up there. **That loses data.**
The index can gain entries for a settled pack: a lost pack that a rebuilt segment omitted is found, indexed again and reused,
and the rescue never sees the chunk. We found this on paper. The rescue now also joins the segments that the batch hasn't read.
Segments never change, so the two together are all that the index says.

### What went wrong on the way

- **The first version starved too.** Each attempt added the newest roots to the first mark, which chased the backups for ever.
  Now only a fence adds roots, and after an interruption a fence doesn't give way.
- **Waiting 30 s at least for a member** made the two tests that fail a real collector at each step take about four minutes,
  for rounds of a second. A node that had missed a round's end also made the next one take bookmarks. The floor is now 3 s,
  and it takes a majority to say that a round was interrupted.
- **The wait went by the round's age on the wall clock.** In one seed of 8,000 a clock jumped, an old disk brought back a
  bookmark, and the round waited past the test's ten minutes for a node that had been removed. It now goes by the time worked,
  and never waits for a removed node.

### Figures

The simulated round above takes 78 s undisturbed, measured on the first version, and ends after 228 s and 45 faults.

With real processes: three nodes at 1+2 and 8.5 M chunks, a fifth of them dead, on a machine at a load average of 40 to 190. An
undisturbed round took 7 to 24 s. The nodes were killed in turn and started again at once. The store passed `cairn check` after
each of the three runs with bookmarks; it was also restored, byte for byte, after the last two.

| A kill every | Before | After |
|---|---|---|
| 5 s | ended after 53 s | ended after 56 s and 45 s |
| 3 s | hadn't ended after 120 s | ended after 37 s |

So where a mark fits between two faults, bookmarks gain nothing: the old code kept its copies too. They cost space then. Those
runs left 260 to 360 packs, since what was copied after the last bookmark is copied again.

Processor seconds on the nodes with no faults, old and new binaries in turn:

| Run | Before | After |
|---|---|---|
| `cairn-lab prune --chunks 4194304`, the sum of three rounds | 12.6, 12.7, 13.7 | 12.7, 15.6, 14.9 |
| The same on the final code, new binary first, data in memory | 14.6, 15.8, 14.2 | 13.9, 15.3, 12.4 |
| One round on copies of the three-node store | 44.0, 36.4, 35.3, 36.4 | 34.2, 35.5, 35.7, 33.0 |

The first row is 11% worse and the others are 7 to 9% better, so we see no difference beyond the noise. None of these rounds is
long enough to take a bookmark, and we haven't timed one at the target's size, where a share should be about a gigabyte.

## Copies that were compressed differently

Clients choose one of two efforts, so two honest copies of a chunk can differ, and then both stay. We found no safe way for a
node to drop one.

| Keep | What goes wrong |
|---|---|
| The shorter, or the newer | Any host that knows an id can publish such bytes, and so delete the real chunk |
| The older | A forger may come first. The upload that heals a bad copy is the newer one |
| Either, if one host uploaded both | A host that is taken over could then destroy its own past backups |
| The one that a key holder has verified | Safe, but someone must read both with the admin's key, and the ledger must keep a verdict for each chunk |

One effort for all would avoid it, at a twentieth more space or twice the time for *every* compressible chunk. This costs only the
chunks that were uploaded twice. We left it, and `docs/collection.md` gives the bound, which a test pins.
