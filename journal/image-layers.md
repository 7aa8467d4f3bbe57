# Images are saved as layers of block maps

## The problem

A changed image was read whole, which is about 100 times its changes. Each patch repeated all changes since its base, so a late backup added 2.5 to 4.1 times its changes,
and the signatures took 3 to 13% of the image on the host. A dirty bitmap of 4 KiB says which blocks to read. The floor is to read and store exactly those.

A patch can't be made from those blocks alone. Its row names the hash of the whole region, and it must repeat the earlier changes. Under Proxmox the other blocks can't even be read.

## The options

Only the last was built. The others' figures are calculated, for lone 4 KiB writes to 0.5% of the blocks in each round.

| Option | Why not |
|---|---|
| Read each marked block's chunk, and patch it as before | Reads 16 times the changes, and still stores up to 4.1 times |
| Chunks of 4 KiB | 16 times the index, which is the store's scarcest part. A leaf of 32 references costs 2 kB for each write |
| One flat map for each 4 MiB, rewritten when it changes | The map is 12 to 35 kB, for 20 kB of changes |
| A tree that buffers references in its inner nodes, with a chunk for each lone block | About 1.25 times the changes, but an index entry for each block, and a cache of 1.6% |
| **A chain of at most four maps for each 4 MiB, with the changed blocks gathered in chunks** | Chosen |

A new layer absorbs each layer below it that isn't four times as large. That copies references, never data. So a block is always in exactly one chunk, and a random read opens one chunk, however old the image is.

Each layer has an 8-byte keyed hash of each block. That triples the tree of a new image, from 0.1% to 0.3%. In return a coarse bitmap, a lost one and the spot check all compare block by block, with
no signatures on the host, so it works after a guest has moved too. Under a fine bitmap nothing is compared, and the lower layers aren't even read.

A section's row has a hash of the server's map of zeros. Shrinking a disk and growing it back marks nothing, and this finds it without reading any layer of the sections whose maps are as before.
The server doesn't always report those zeros, so [one block is read too](bugs/regrown-disk-kept-old-bytes.md).

## Figures

`cairn-lab images --nodes 1 --filled-megabytes 800`, on a machine with a load of 80, without link-time optimisation. The images are sparse, and hold ext4 with random files. Each round overwrites 5,000 lone blocks.
Cells are the median and the range of three runs. Cairn's processor time leaves out `qemu-nbd` and the node.

| | 5 GB | 15 GB | 40 GB |
|---|---|---|---|
| Read and stored, over the changes | 1.00; 1.01 | 1.00; 1.01 | 1.00; 1.01 |
| Processor seconds | 0.164 (0.154-0.175) | 0.172 (0.157-0.179) | 0.162 (0.156-0.176) |
| Seconds | 0.27 (0.26-0.54) | 0.31 (0.24-0.39) | 0.37 (0.36-0.37) |
| QEMU's own incremental backup: seconds; processor seconds; stored | 0.72; 0.37; 13.3 | 0.59; 0.39; 13.4 | 0.82; 0.38; 13.4 |
| An idle disk: seconds; bytes stored | 0.05; 299 | 0.05; 299 | 0.08; 300 |
| A lost bitmap, once: stored over the changes | 1.02 | 1.02 | 1.02 |

With `--gigabytes 5 --filled-megabytes 500 --writes 610 --rounds 357`, the last rounds stored 1.06 (1.06-1.08) times their changes, and the worst round 1.17. With one write in four sections it was 1.22.
The restore of that aged image took 8.5 processor seconds a GB and 309 MiB, where a young one took 3.3 to 4.0 and about 180 MiB. Restores have since counted the unused blocks in their batches, which wasn't measured.

## Overwritten blocks

A chunk of 16 blocks outlives most of them. The spot check reads each section whole once a month anyway, so it also stores again what is left of any chunk that is over three quarters overwritten.
That reads nothing more, and costs at most a third of the changes. The benchmark's rounds are seconds apart and never reach it. A unit test does, with six rounds a day for four months:

| Month | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Added over the changes, with 100 bytes a chunk for packs and index | 1.09 | 1.21 | 1.22 | 1.18 |
| What the newest snapshot needs, over its size | 1.79 | 1.96 | 1.85 | 1.95 |

That left no limit on the life of deleted bytes, where patches have 60 days. So at every second turn a section now stores again what is left of *every* partly overwritten chunk, and merges its layers, since a lower one keeps
the chunks that an upper one hides. A disk that is read whole does so on the same days. The same test gives, for each of its four months:

| A section is swept | Added over the changes | What the newest snapshot needs, over its size | Deleted bytes live for |
|---|---|---|---|
| Never | 1.09 to 1.22 | 1.79 to 1.96 | Ever |
| **At every second turn** | 1.58 to 1.60 | 1.50 to 1.53 | 56 days |
| At every turn | 2.05 to 2.09 | 1.15 to 1.16 | 28 days |

The turns are fixed moments of the calendar, so nothing need be stored to know the second. A quieter disk pays more for each change, and less in all: a chunk with one overwritten block costs 15, and no disk more than its size in 56 days.
Under `--marked-only` the rest of a chunk can't be read from the disk, so nothing is swept there.

## The cache

It holds the tree, and with the cached index takes 0.37% of a new image's data. In the unit test it reached 2.8%, since the log could double before it was compacted. An image's log is now compacted once it has grown by a quarter.
After 360 rounds of the benchmark it takes 1.3%, and at most 1.4%, **which misses the goal of 1%**. That load is the worst case, with no two neighbours left in one chunk. The cache could leave out the ids of data chunks, which follow from their keys.

## Not done

- Tables that are saved as files still use [patches](stacked-patches.md). Layers would suit those that change in place. But the walk's sections, resumption, signatures and privacy all assume regions, and a stream with inserts needs patches anyway.
- The simulation has no sockets, so it can't run this source. Random histories of writes, failures, losses and collections run in `backup/src/tests/images` and, against QEMU and a real node, in `cairn/tests/cluster/images.rs`. The audit's `guest` does the same under its faults.
