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

## Downloading while that is prompt

A digest of a compressed chunk costs as much as storing it. Expanding a downloaded copy, and comparing it with the content, costs a third of that. The commit "Try verifying every compressed copy of another host by downloading it" does so always.

Hosts behind a shaped link saved 0.56 GB of tables and libraries that another had stored, on six nodes at 4+2 with modelled disks. Cells are seconds a GB, processor seconds a GB, and the share of the content's size that came over the link.
Each is one run at a load of 170 to 300, which slows the processor and so favours downloads.

| | Digests | Downloads | **Whichever is prompt** |
|---|---|---|---|
| No limit | 8.4; 10.8; 0 | 6.5; 7.8; 0.40 | 6.7; 7.7; 0.38 |
| 1 Gbit/s | 8.9; 11.0; 0 | 6.6; 7.1; 0.40 | 6.3; 7.2; 0.38 |
| 250 Mbit/s | 11.0; 10.5; 0 | 14.2; 8.4; 0.40 | 10.7; 8.6; 0.27 |
| Cold disks, no limit | 8.3; 7.2; 0 | 11.2; 6.3; 0.40 | 7.4; 5.6; 0.36 |
| Cold disks, four hosts at once on one 1 Gbit/s | 16.4; 9.8; 0 | 14.5; 7.1; 0.40 | 13.6; 7.7; 0.35 |

**The disks don't decide it.** They read 550 to 575 MB in 3.2 to 5.4 s of their heads' time, either way, and the same for four hosts as for one. Over half of that is the check of parity. Later downloads come from the page cache.

**The nodes' links do.** By arithmetic, 4,000 servers that all meet an update at once have 250 Mbit/s each from 40 nodes with 25 Gbit/s, and a fifth of that if it lies on one group. Downloads alone then take 13 to 64 s a GB.
So each host downloads only as many batches as will arrive in the time that compressing would take, and compresses the others. A queue anywhere moves hosts to digests. No crowd of more than four was measured.

- The time allowed follows the host's own speed at compressing. With a fixed one, a busy host would take its own delays for the link's, and choose the dearer way.
- It includes the shortest wait for digests, so that distance alone doesn't count against downloads.
- The first 8 MiB always go by digests, since the first download over a very slow line would outlast a small backup.

Two cheaper ways were rejected on paper. A node could open the copy if it had the chunk's key, but no node may read data. Checking a sample, or after the commit, relies on chunks that weren't verified.
