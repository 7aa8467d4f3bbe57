# Upgrading from the first release

Builds that differed a little from 0.1.0 destroyed data beside it. One unknown chunk flag got a sound pack rejected and its
host blamed. A second version of the snapshot record changed every id. This page is about formats and the wire.

## Who decides that bytes are "newer"

The first idea was to trust the version: a later one gives `Newer`, and everyone leaves those bytes alone. It fails twice.

- Any host can write any version. One pack header of version 200 would stall its salvage for ever, and stop every
  recovery. One chunk with an unknown flag would make a forgery impossible to convict.
- A later format may fail before its version is reached. A segment's header is cut to the length that *this* version
  gives it and hashed first, so a longer header "doesn't match its name". A new kind of row is just bad postcard.

So the bytes decide nothing. If the build knows the level that clients may write, whatever fails to decode is damage, and
otherwise it is newer (`Error::judged_at`). The level is fetched after the bytes, and never falls. The cost is one request
to the leader for each batch that has a failure, and that an outdated `cairn check` can't report real damage.

A node's own files are different: no host writes their headers, and they are read before the ledger. There the version decides.

## Snapshot records

| Option | Why not |
|---|---|
| A second version of the record | The record lies inside ledger commands and the state, so each would need a second form |
| Keep the original bytes beside the fields | Every node holds every record in memory, and would hold it twice |
| **Grow inside the sealed bytes** | Chosen. Nodes already pass those on unread. A mark stands where version 1 has its nonce, which is a hash |

The id then comes from the original bytes with no care from anyone, and a node can collect a snapshot that it can't read.

## The wire

Postcard can't skip a field, so two releases could never have talked. Encoding and decoding a list of 4,096 items, best of
200 runs on a busy machine, for each item:

| Encoding | A 32-byte id | A place in a pack |
|---|---|---|
| Postcard | 32 B, 33 ns | 18 B, 40 ns |
| Postbag, Slim | 32 B, 460 ns | 22 B, 413 ns |
| MessagePack with names | 51 B, 227 ns | 54 B, 105 ns |

We guessed that Postbag would cost about what postcard does, since its bytes nearly match. It is over ten times slower.
MessagePack is faster than that, but triples what a host receives. Most messages are a few fields beside a shard or a sync,
so they use Postbag. The index's lookups carry every chunk of the night, so they stay in postcard and are frozen.
Only these encoders were compared; the window was not timed with each.

A greeting frame with the version was planned, and dropped: once messages can grow, the version fits in those that exist.

A message that couldn't be decoded used to be `Corrupt`, and an unknown method `Invalid`. The index takes both for damage.
They are now `Newer`.

## What 0.1.0 is told

Refusing its handshake prints only "received fatal alert". So a node accepts it, and answers each request with a failure,
whose text 0.1.0 prints. The kind of that failure matters, because 0.1.0 can't be changed:

| Kind | What 0.1.0 does with it |
|---|---|
| `Unavailable` | Takes the node for dead, which its fault tests cover. But `cairn recover` then builds a ledger without that node's shards |
| `Invalid` | A command stops and prints the text. But a node's index counts it as damage |

Old nodes get the first, and old commands the second. The new `cairn recover` likewise stops at an old node. That matters:
half way through there is no leader, and `cairn status` points to disaster recovery.

Otherwise a half-upgraded cluster is a partition. Only a side with a quorum reseats voters or moves slots, a silent node's
shards never count as lost, and a node sweeps a moved shard only once its new holder has it.

## Results

Each run of `cairn-lab faults upgrade` had eight nodes and six hosts, unless it says otherwise. None broke a promise. The failures
are commands that exited with 1 and said why. Most hosts fail for as long as the cluster is mixed.

| Run | Commands | Failures |
|---|---|---|
| `--order leader-first` | 826 | 457 |
| `--order leader-last --hosts-first --go-back` | 1,122 | 271 |
| `--kills` | 1,340 | 747 |
| `--kills --go-back` | 1,570 | 887 |
| `--order leader-first --pause 125s`, longer than a voter keeps its seat; seven nodes, two hosts | 6,783 | 5,801 |
| `faults load` on eight virtual machines in four racks: 13 power cuts of one node, three of them at a step of Raft, and three of all, one as the hold ended | 3,626 | 407 |

- The simulator cut the power to all nine nodes of a fixture at each of one voter's 263 writes. Every whole snapshot was read back.
- By hand, the old side of nine nodes was made to evacuate four upgraded ones, as it would after 30 minutes. All 12 snapshots restored.
- `cairn-lab window --tools cairn:6@BINARY --upgrade --files 15 --history 2 --nights 1` restored all 2,000 backups of the
  night after the upgrade. Its hosts were much smaller than the default.
- With `judged_at` changed to ignore the level, both tests in `upgrade/later.rs` fail.

No second release exists yet, so an upgrade from 0.2.0 has been tried only in parts: messages that grow, and levels.
