# Page faults and cache misses in first backups and restores

## The problem

A first backup of random bytes took four times its processor's floor, and a restore or dump over three. The goals are twice the floor for the first, and twice the fastest peer for all.

A dump of 500 MiB took 160,000 page faults, which is more than one for each page that it received: each reply had a new buffer from the kernel. In a first backup zstd took 10%, for nothing.
Much of that was the wait for bytes that another core had written, through which it strides.

## The changes

| Change | By itself |
|---|---|
| Frames of 256 KiB or more are received into a pool of buffers | That dump's faults fell to 39,000, and its processor time from 1.46-1.68 s to 1.26-1.36 |
| A chunk is copied to its place before it is compressed, and the pack's checksum is taken chunk by chunk | In one profile each, zstd fell from 10% to 6%, and checksums from 7% to 3%. The whole backup gained 2 to 11% in four series, mostly within the spread |

The pool first kept 20 MiB idle, and gave out buffers up to a quarter too large. A restore's peak then rose by 15 to 37 MiB. It now keeps 10 MiB, and allows a sixteenth.
At 4+2 on 32 cores that adds 10 to 12 MiB, and a restore takes 3.05 (3.03-3.11) processor seconds a GB, for 3.41 (3.20-3.52).

## Where that leaves it

`cairn-lab data-paths --parts random --mebibytes 384`, with the first pool, one node, four cores for each client, and a load of three times the machine's cores. Cells are processor seconds a GB, as the median of three runs, and then seconds a GB.
The peers use a local folder, without TLS. Their data was in the page cache.

| | Floor | Before | After | bupstash 0.12 | rustic 0.11 | restic 0.14 |
|---|---|---|---|---|---|---|
| First backup | 0.96 | 4.05; 2.5 | 3.91; 3.1 | 3.73; 4.0 | 9.25; 5.6 | 10.8; 7.3 |
| Restore, synced | 0.77 | 2.78; 2.3 | 2.42; 2.2 | 3.71; 3.3 | 2.70; 1.5 | 5.09; 4.6 |
| Dump | 0.95 | 3.11; 3.0 | 2.41; 2.3 | 2.86; 2.7 | 2.28; 1.3 | 5.27; 5.6 |

**All three goals are missed.** A first backup still copies each byte five times: into its batch, its sealed batch, its pack, its shard and a TLS record. That is 17% of its time, and signing is 8 to 10%.
Sealing straight into the shards would save two copies, but a shard's length isn't known until its pack is full. A restore copies three times on the way through TLS. Neither was tried.
