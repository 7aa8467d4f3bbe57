# Verifying a pack from the buffers that are sent

An independent test, by a model, flipped three bits in the buffers of each of 40 backups. All exited 0, 21 snapshots didn't restore, and 2 restored wrong bytes. The whole fleet reuses a host's chunks, so one host's
faulty memory can spoil others' backups. We had argued that a second check only moves the gap. That is wrong, because checks can overlap: a flip is either before one check or after the checksum that the next one compares.

## The chain

| A bit flips | What sees it |
|---|---|
| In the content after it was named, in the compressor, or in the cipher | The sealed chunk is opened as a restore would: decrypted, expanded, and hashed against its name |
| In the sealed bytes or their row of the header, on the way into the pack and the shards | A checksum of both is taken *before* that opening, and compared with the shards' buffers *after* those have their own checksums |
| In the parity | It is computed again from the finished data shards |
| In a shard, after its checksums | The node |

The second and third also cover what collection, salvage and a fill write, since they need no key. A flip before the content is hashed looks like the file's own, and one in a reference before its tree is hashed gives a tree that
names no stored chunk. Neither can be closed by software.

## Options

| Option | Verdict |
|---|---|
| Open each chunk from the shards themselves | Not built. It needs the keys in the store's writer, joins each chunk from blocks again, and opens 8 MiB on one thread once they have left the cache. A checksum ties the shards to an earlier opening just as well |
| **Open at sealing, and carry a checksum to the shards** | Chosen. The old check of the compressor becomes a part of it, so compressible data pays little more |
| The same, with a checksum of the content in place of the second hash | Not built. The hash is 0.22 of the opening's 0.39 s a GB (64 KiB of random bytes, in the cache, on a Xeon). But the checksum must be taken before every chunk is named, also those that turn out to be stored, and it would miss a flip in the name itself |

## Cost

A first backup of one file of 2 GB on two cores, to six nodes at 4+2. These are medians and ranges of four runs each, alternately, on an idle EPYC, of the commit that added it and the one before.

| | Before | After |
|---|---|---|
| Random bytes, seconds | 5.43 (5.04-5.95) | 6.53 (6.36-7.08) |
| Their processor time in the program | 6.35 (6.09-7.17) | 8.03 (7.93-9.03) |
| Text, seconds | 6.70 (6.35-7.62) | 6.96 (6.70-7.77) |
| Its processor time in the program | 10.98 (10.50-12.65) | 11.50 (11.16-12.83) |

So data that doesn't compress costs 0.84 s a GB more, and a fifth more time. Text costs 4% more, which is within the spread. Chunks that are stored already cost nothing.
The opening allocates a buffer for each chunk, and the pack's own checksum is still a separate pass. Neither has been tuned.
