# A node's disk: files for large shards, shared volumes for small ones

Large shards have since joined the volumes; [append-stream.md](append-stream.md) says why.

## The problem

A nightly backup writes one smallish pack, a segment of about 2 KB and a snapshot record of about 300 bytes: 9 to
12 shards. With a file for each, every one costs a create, a sync, a rename and a sync of the folder. The first
layout did that ("Serve, seal, sweep, repair and scrub shards on a node"), and is what the baseline has.

## What was measured

`cairn-lab shelf --pack-bytes N` drives six nodes' disks alone, on one ext4 file system, with 300 backups at once
(64 for the largest packs). The two layouts ran alternately, three times each, on a 32-core virtual machine that
was under heavy other load. The table has medians and ranges.

| Pack | Layout | Backups a second | CPU a backup, ms | p99, ms | Removing a fifth, s |
|---|---|---|---|---|---|
| 20 KB | files | 724 (715-794) | 10.2 (9.4-11.7) | 724 | 0.2 |
| | volumes | 15,391 (13,474-18,592) | 0.19 (0.19-0.20) | 28 | 0.15 |
| 400 KB | files | 483 (453-565) | 20.9 (15.1-25.4) | 828 | 0.24 |
| | volumes | 2,852 (2,546-3,293) | 0.88 (0.79-0.93) | 155 | 0.7 |
| 2 MB | files | 323 (260-351) | 23.6 (22.8-41.1) | 1,160 | 0.15 |
| | volumes | 629 (618-693) | 3.9 (3.7-4.3) | 630 | 1 |
| 8.4 MB | files | 135 (120-137) | 37.9 (33.8-43.5) | 789 | 0.1 |
| | volumes | 160 (133-213) | 13.8 (13.1-14.8) | 615 | 0.9 |
| 8.4 MB, 8 at once | files | 96 (90-104) | 14.0 (12.6-18.2) | 180 | 0.13 |
| | volumes | 102 (90-124) | 9.6 (9.4-11.3) | 128 | 1 |

Two things make the files look worse than they would in a node. The benchmark has no limit on threads, where a
node lets 16 large writes at its disk. And this ext4 has no journal, so a create searches past recently deleted
inodes: `recently_deleted` was 5% of a profile. Neither explains a factor of 20.

## The choice

Shards under 1 MiB go to volumes, and larger ones keep their files ("Append small shards to shared volumes, many
to a sync"). Volumes for everything was the same code with that limit lifted. It wrote full packs no faster beyond
the noise, and freed a fifth of them eight times slower, since it copies the other four fifths. Collection frees
as much each night as arrives, mostly in full packs, so that decided it.

Group commit has no timer. Whatever arrives during one sync shares the next, so an idle node adds no delay.

## Freeing space in volumes

Punching holes alone was rejected on paper. It frees nothing for records under 4 KB, which most segments and all
snapshot records are, and a scan would have to tell a hole from damage. So volumes are compacted, the emptiest
first, once garbage is 3% of all that the node stores. On a big node volumes are a small share of that, so they
get nearly empty before they are copied. In a small store of only small packs, the copying can reach 30 times the
bytes freed. Compaction does punch out what it has already moved, so it needs about 2 MiB free, not a volume.

The limit was at first 5%, and at least 64 KiB. Added to collection's own slack, that took sixty simulated nights
to 1.151 times the live data, just past the goal of 1.15. Going to 3% alone changed nothing, since in a store that
small the floor decides. With a floor of 16 KiB it still touched 1.150. Most of the excess was collection's, and
once that had been tightened too, the peak was 1.104.

## Things that had to be got right

- **Removal has to be durable**, although the ledger would have a returning shard swept again. `cairn recover`
  reads the disks without a ledger, and would bring back forgotten snapshots. So a removal rewrites the table.
- **A failed sync leaves readable pages that will never be written.** A restarted process would scan them and
  list the shards. So the volume is cut back and closed.
- **A full disk may refuse to sync what a start has scanned**, and the node must start in order to sweep. Ignoring the
  refusal let compaction's unsynced copy displace its original, which was then deleted: a power cut lost an acknowledged
  shard. Such a copy now gives way to an earlier one that passes its checksums. Always preferring the earlier one would be
  wrong, since compaction may have punched it out.
- **Finding the next record after a damaged one** by the header's magic number would let a host plant records in
  its own shard's body. Records start with a random mark instead, which never leaves the node.

The tests cut the power, kill the process, fail a sync and fill the disk before each change that a workload makes.

## At 33 TB (projected)

Under 8+3 such a node has about 31 million shards. With 1.9 million small ones, the process grew by 100 bytes a
shard at its peak, which includes a restart and a full listing, and restarted in 0.4 s from a warm page cache.
That projects to at most 3 GB of RAM. So memory grows with the disk, at about 0.1 GB a TB; it is not constant.
Large shards are loaded from their names, without opening them: about 2.6 GB of directory blocks. A cold start on
hard disks was not measured.
