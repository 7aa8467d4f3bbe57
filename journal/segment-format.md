# The segment format, and what a server keeps of it

## The problem

Six billion entries are stored once under the erasure code and twice more on index servers. As plain records
of 56 bytes at 8+3, that is 1.1 TB. The machines for the largest test have 8 GB each. A lookup must also cost under 2 µs,
with 2 bytes of RAM a chunk.

## Options

These sizes are computed, for places as varied as at the target (13 bytes when packed).

| Layout | Store, bytes an entry | Server | 6 billion at 8+3 |
|---|---|---|---|
| Plain records | 56 | 58 | 1,160 GB |
| A table of packs in each segment | more | more | |
| Places packed to the width that the segment needs | 45 | 47 | 935 GB |
| **The same, with the halves of each id kept apart** | 45 | 31 | 745 GB |

A table of packs looked like the obvious saving, as a pack has about 120 chunks. It saves nothing once the index
is sorted by id: a segment of 500,000 entries out of 6 billion meets almost every pack just once.

Servers compare 128 bits of an id, so the second halves go in blocks of their own, which servers never fetch.
Their files are then the segment's blocks as they are, with no second format to encode. Cutting ids short in
the segment too would have broken `index dump` and marking.

A filter inside the segment was dropped on paper. A server often wants a sixteenth or less of a segment, a
host's filter can't be trusted, and building one is a single pass over bytes that are being checked anyway.

The benchmark's made-up entries name one pack, so their places take 4 or 5 bytes, not 13. A filled index is about a
quarter smaller than a real one. Even so, 6 billion entries don't fit 48 such machines; they take 100.

## Lookups

`cairn-lab index serve`: one node, batches of 1,000 ids through TLS, half present, with claims, warm page cache.
The figure is lookups per second of the node's processor time. The 32-core machine had a load average of 45 to
150 from other work, so compare within a column.

| Step | 16 M entries, one segment to an id | 50 M, one segment | 50 M as consolidation leaves it |
|---|---|---|---|
| Bisect the fences; test each table's filter in turn | 371,000-446,000 | | |
| "Search fences from a guess, and probe filters without branching" | | 341,000-407,000 | |
| "Probe all filters of a batch in one loop" | | 378,000-400,000 | 205,000-227,000 |
| "Load a batch's filter blocks in a loop of their own" | | | 435,000-548,000 |

The wrong guess was that `pread` would be the limit, as in the model, which read 4 KiB blocks. Blocks are
900 bytes for that reason. But the first profile had 26% in bisecting fences and 15% in filters, both cache
misses, and 9% in the kernel's copy.

The second wrong guess was that removing the branch would let the misses overlap. It compacted the hits in
place, and the loop still took 48% of the time. The likely cause is that each store's address hung on the last
verdict. A loop that only loads the blocks, before any is tested, more than doubled the rate.

A quick fill leaves each id in one segment, which flatters a server. Use `--unsorted` for figures.

RAM after a restart is 1.84 to 2.03 bytes a chunk at 50 M: 1.5 for the filter, 0.25 for fences, and the rest in
the allocator.

Without a restart, a node that had consolidated held far more, nearly all of it freed buffers that glibc kept.
Calling `malloc_trim` every 5 s was the first guess, and alone it leaves most of that. Resident after 16 M entries:

| With `malloc_trim`, and | MB | Node's processor time |
|---|---|---|
| an arena for each thread | 1,142 | 21.0 s |
| fixed thresholds of 9 MB for mapping and trimming | 232 | 27.7 s |
| at most 4 arenas | 63 | 22.1 s |

Nodes now share at most 8 arenas, as restores do. That leaves 4.5 bytes a chunk after consolidating 50 M. In
alternating runs of `index feed --writers 200`, nodes spent 1.34-1.43 ms a delta, against 1.32-1.39 ms before.
