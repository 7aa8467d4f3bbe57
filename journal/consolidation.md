# Consolidation, and who serves which range

## The problem

Deltas arrive by the thousand, and each spans the whole id space. The index is up to 30 million times larger
than a delta. Rewrites must stay few, a lookup must meet few segments, and no job may need much RAM or spare disk.

## Options

| Policy | Why not |
|---|---|
| One sorted run for each server range, merged with every gathering | 260,000 new entries over 512 ranges are 500 for each, against 12 million old ones |
| Tiers by size within each server range | Each gathering makes 512 tiny objects, and the largest merge rewrites a whole range |
| **A tree of ranges, sixteen children to a node, with tiers inside each node** | |

The first two were rejected on paper. In the tree a gathering is one segment at the root, of which each server
reads only its blocks. A node that reaches 2 million entries is merged into its children. No job has more than
3 million entries, whatever the size of the index, and the tree doesn't depend on the servers' ranges.

The planner, run over sizes alone (`cargo test -p cairn-index --lib stay_bounded -- --nocapture`):

| Entries | In each gathering | Times an entry is rewritten | Most segments for one id | Segments listed |
|---|---|---|---|---|
| 16 M | 2,000 | 6.6 | 15 | 53 |
| 100 M | 30,000 | 5.5 | 16 | 598 |
| 6 billion | 2 M | 5.7 | 16 | 20,512 |

A trickle is worse in proportion: gatherings of 50 entries were rewritten 18 times on the way to 1 M.

## Measured

288,000 deltas of 200 entries from 2,000 writers, with four clients looking up 1,000 ids every 50 ms. Each
figure is one run, on a 32-core machine with a load average of 75 to 150 from other work.

| | `index feed`: 6 nodes, 4+2 | `index feed --backlog --nodes 1`, 2 jobs at once | The same, 6 jobs |
|---|---|---|---|
| Committed in | 82 s | 2.2 s | 3.8 s |
| Consolidated by | 85 s | 84 s | 49 s |
| Backlog, median and most | 1,825 and 3,884 | 150,238 and 287,856 | 126,695 and 286,533 |
| Times an entry was rewritten | 4.0 | 2.2 | 2.3 |
| Lookup batch, median and p99 | 88 and 362 ms | 15 and 410 ms | 33 and 2,059 ms |
| Chunks reported absent, of those committed before the backlog or by finished writers | 0 | 0 | 0 |
| All ranges served after a kill | 0.3 s | 0.7 s | 0.6 s |

The lookups share their connection with the writers, so each waits for the very latest commit to be loaded. A
backup waits only for its own last one. While a server faces a backlog of over 16,384 deltas, a lookup may wait
its full 2 s, and chunks that are only in the backlog may be reported absent.

At 6 billion entries, on 100 machines, 24 nights rewrote each new entry 5.8 times, against the planner's 5.7.
`full-index.md` has that run.

## What went wrong

**Merging for ever.** Streaming cut its output at 393,000 entries, and the planner assumed 524,000. A union in
between was written as two halves, which the planner merged again. The model of sizes shared the planner's
assumption, the simulated indexes were too small, and the first two long runs happened to miss the window. It
showed as a benchmark that never ended, first taken for a fault of the benchmark. There is now one constant,
and the test `merging_comes_to_an_end`.

**A filled index that vanished.** The benchmark's entries hang on one live pack. They had lengths, so collection
took the pack for garbage and retired it, and the index with it. Their length is now zero.

**Noticing a found pack.** A rebuild can't read a lost pack, so its entries must be added if it returns. The
leader compared lists of lost packs, and a test showed it missing one that returned between two looks. The
ledger now records what a rebuild omitted.

**Hashing ranges to nodes.** With 512 ranges on 100 nodes, the busiest had 18 against a mean of 10.2, and half of
each split range had no loaded server. The map now stores the choice. Shares differ by at most one range, and a
range keeps a server through a split or a new node. The cost is about 1.5 KB of map at that size.

## Smaller choices

- **A swap never stalls a server.** The ledger lists, with each output, the newest commit among its inputs. A
  server that has read that far keeps answering from the inputs while it fetches the output.
- **Only a server that is being asked reads deltas.** The second server of a range loads just the gatherings.
  With many ranges, none reads a backlog of more than a few dozen deltas.
- **Dead entries are found by sampling.** The ledger doesn't know which segments a retired pack is in. Ids are
  hashes, so 1,000 neighbouring entries are a fair sample, and a segment is rewritten when a sixteenth is dead.
- **A rebuild reads only the packs that can matter.** Each listing has the first writer behind it. Segments near
  the root span all ids but few writers, and deep ones the reverse, so the output stays small. A deep one still
  costs a read of every pack's header.
