# Tiny files: a chunk each, or inside the tree

A chunk costs about 180 bytes beside its content: flags, nonce and tag, a pack header record, an index entry,
and the id and key in its directory. It also costs a lookup. A file inside its directory's node costs none of
that and is compressed with its neighbours, but every host stores it again, and so does every change to a
neighbour.

Linux 6.1 source, 78,599 files, one node, 32 cores; bytes sent by a first host and then by a second:

| Inside the tree up to | Files inside | First host, MB | Second host, MB | Three hosts, MB | Ten hosts, MB |
|---|---|---|---|---|---|
| 0 (a chunk each) | the empty ones | 273.2 | 9.38 | 292.0 | 357.7 |
| **256 bytes** | 3,984 | 273.0 | 9.52 | 292.0 | 358.7 |
| 1 KiB | 16,576 | 269.4 | 11.50 | 292.4 | 372.9 |
| 2 KiB | 27,599 | 265.1 | 15.67 | 296.4 | 406.1 |

The last two columns are computed from the two before. Each store has its own cut points, which moves the first
figure by about 0.5 MB.

1 KiB ("Try keeping files of up to 1 KiB inside the tree") wins for one host, and was tempting because the
comparison with restic is made on one. It loses from three hosts on, and a fleet has thousands. Up to 256 bytes
the bytes are a draw, and 4% of the chunks and lookups disappear, so that is the limit.

The guess was that tiny files would be most of what a second host sends. They are 1.5% of it. The rest is the
65 bytes of id and key for each file, and the trees' own 11,000 chunks.
