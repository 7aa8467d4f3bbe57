# One arena for large buffers, and fewer passes over each byte

## The problem

A first backup of random bytes took 5.1 processor seconds a GB on two cores at 8+3, against a floor of 2.4. Reading an image took 540,000 page faults a GB.
Five pools of buffers had been added, one for each place where a profile had shown faults, and each had its own rule for what to keep. Every other large buffer came new from the kernel.

## The options

| Option | Verdict |
|---|---|
| More pools | Not built. Each keeps its own peak, and the next buffer that someone adds is slow again |
| mimalloc | A prototype gained 7% on small files, for 50 MiB |
| **An arena as the global allocator** | Chosen. Buffers of 96 KiB to 16 MiB take the lowest free address of one mapping with huge pages. The pools are gone |

The first 16 MiB are ordinary pages, so that a small backup clears no huge one. Pages that lie idle for five to ten seconds go back to the kernel.
Capacity that is never filled now counts as memory, and that ruled out a pack's buffer of 8 MiB for each kind of chunk. A pack is now a list of the buffers that its chunks were sealed into.

## What each change gained

The machine was shared, at two to five times its cores. So single changes are given by counts, or by their share of one profile each of a random backup.

| Change | By itself |
|---|---|
| The arena | Faults a GB fell from 544,000 to 33,000 for an image, and from 69,000 to 14,000 for a large file. The peak rose by 13 MiB for an image, and not for that file |
| Chunks are encrypted from where they lie, and stay there until the shards are made | Two of five copies are gone |
| Checksums are joined, and not computed again | Their share fell from 6.2% to 2.8% |
| Parity is computed the second time while its row is in the cache | One pass over memory is gone. It wasn't timed alone |
| Signatures with AVX2 | They still took 5.5 to 7%, for 8 to 10 in an earlier profile. So there is a version for AVX-512 too, which wasn't timed alone |
| [No compressor for noise](compression.md#by-the-kind-of-data) | zstd is gone from the profile, but the probe takes 5.8%, much of it as the first to touch bytes from another core |

A CRC of two strings follows from theirs and a length. So the checksum of a pack's body now comes from those that guard its chunks, and the last check compares it with the one that follows from the shards'
blocks. That reads only the header. It is also the tighter chain, since the nodes verify exactly those checksums. The header is compared byte by byte, because all strings that end in their own checksum have the same one.

## Together

Processor seconds a GB on two cores at 8+3, as the median and range of three alternating runs at a load of 100 to 150. The last two columns are builds without link-time optimisation, which 0.6.0 has.
They include the changes of [compression](compression.md#by-the-kind-of-data) and of [verifying](reuse-by-digest.md#downloading-while-that-is-prompt). 0.6.0 restored what they wrote.

| | 0.6.0 | Before | After |
|---|---|---|---|
| 512 MiB of random bytes | 5.24 (5.06-6.20) | 6.31 (6.09-8.43) | 4.68 (4.34-5.25) |
| 0.56 GB of PostgreSQL's tables and two compiler libraries | 12.65 (12.30-14.41) | 13.43 (12.25-16.02) | 9.89 (9.47-11.32) |
| The same from a second host | 9.04 (8.88-12.72) | 10.86 (10.17-11.79) | 5.09 (4.54-6.10) |

**A wrong guess:** the first comparison showed no gain at all, because it set such a build beside the release. It also showed that `memchr`, which the probe used at first, wasn't inlined there and cost more than zstd had.

## What stands in the way

Three copies remain, with 11% of a random backup: into the batch, into the shards, and into TLS records. Sealing straight into the shards wasn't built. A shard is a `k`th of its pack, whose length isn't known until it is full,
and each of its blocks' checksums covers that length and the attempt's id. Sending shards as lists of slices would save that copy, but the transport takes one buffer. The kernel's reading and sending are 30%.

With AVX-512, VAES and GFNI hidden from the libraries, on one node, random bytes took 6.98, 8.16 and 6.88 in the table's three columns, and the real data 11.3, 13.0 and 10.7.
