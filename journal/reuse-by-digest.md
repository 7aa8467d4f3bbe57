# Reusing another host's chunk without downloading it

## The problem

Any host can publish wrong bytes under the id of content that it knows, so a backup read back every chunk that it shared with
another host. Deduplication then saved nothing on the wire: the tenth host with the same content moved 101% of its size.

## The two designs

- **Digests.** Sealing is deterministic. The host seals the chunk again, and compares a digest with the nodes that hold the copy.
- **Vouching.** A host reads the copy, and tells a node that it was right. After three hosts, nobody reads it. It is the commit "Try
  trusting a chunk once three hosts have vouched for it".

Ten hosts back up the same folder in turn, into six nodes at 4+2. The figures are all bytes on loopback over the folder's size, and the host's CPU seconds.
One run each, on a loaded machine.

| Content | Design | Second host | Tenth host | Tenth host's CPU |
|---|---|---|---|---|
| 67 MB of noise | Download | 101% | 101% | 0.21 |
| | Vouching | 101% | 0.4% | 0.11 |
| | Digests | 0.4% | 0.4% | 0.16 |
| `/usr/lib/gcc`, 124 MB | Download | 38% | 38% | 0.45 |
| | Vouching | 37% | 0.4% | 0.25 |
| | Digests | 0.3% | 0.3% | 1.08 |
| `/usr/include`, 114 MB | Download | 17% | 17% | 0.84 |
| | Vouching | 17% | 2.1% | 0.66 |
| | Digests | 1.7% | 1.7% | 1.36 |

Digests stay. They cost as much CPU as an upload would, up to four times what vouching does, once for each host and chunk. But with vouching, whoever
holds three hosts can spoil every other's backups, and a fleet that runs one image is seldom broken into one host at a time. Vouching also
reads the disks three times where digests read them once.

## Who computes the digest, and when

| Option | Verdict |
|---|---|
| The writer, in its segment | That is the party that isn't trusted |
| The node, as each pack arrives | It must be told where the chunks end, and hash all that comes in. 40 bytes for each of 6 billion chunks is 240 GB of SSD, nearly all never asked for. Packs of level 1 and rebuilt shards need a second way. Rejected on paper |
| **The node, when first asked** | One read for any number of hosts, and the same for every pack. No new stored format |

The digests stay in RAM and not on the SSD. A million of them, in 70 MB, cover 64 GB of shared chunks on each node, and losing them costs one
more read of what is still asked for. If fleets share more than that in a night, a file on the SSD is the next step.

## What had to be minded

- **No node holds a whole pack.** A digest covers a chunk's part of one data shard, so a chunk that spans two shards has two.
- **Two efforts of compression.** The index gives the copy's length. The host tries the effort that fitted last and then the other, and
  doesn't compress at all if the length says that the copy isn't.
- **Another version of zstd** gives other bytes. A mismatch therefore proves nothing, and the host downloads the copy as before. Only that convicts a forger.
- **One digest answers for all of a request's chunks,** so 32 bytes come back for a shard. A forged chunk has its neighbours downloaded too.
- **Trees are still read.** They are the host's own, and few.

## What neither design covers

A host checks the bytes that a restore would read. A hostile writer could send right data shards with wrong parity, or unequal copies, and that
would show only once a node is lost. The download had the same gap. Closing it takes a node that reads all of a stripe once; that wasn't built.
