# What 1,000 nodes would need

Nothing here is built, unless it says so. The load is ten times the target's: 20,000 hosts, 3,000 at once, 500 million packs and
60 billion chunks. The figures come from 48 machines (`a-day.md`), from the ledger alone, and from prototypes on up to 48 processes.

## The ledger alone, at ten times the counts

`cargo run --release -p cairn-ledger --example large 560000 500`, and `56000 50`. One run each, on a busy machine. It is the state machine
in one process, without Raft.

| | 50 M packs, 56,000 snapshots | 500 M, 560,000 |
|---|---|---|
| The state, encoded | 116 MB | 1,154 MB |
| Peak memory, with a copy and its encoding | 0.4 GB | 4.1 GB |
| A backup's two commits | 27 µs | 160 µs |
| Committing a pack | 0.39 µs | 0.37 µs |
| Under the lock: pinning a view; copying the state | 3 µs; 1.7 ms | 4 µs; 1.2 ms |
| A digest | 0.29 s | 2.4 s |
| Decoding it at a start | 0.16 s | 1.5 s |
| The summary for `cairn status` | 11 ms | 77 ms |
| Under the lock: condemning a batch; retiring it | 0.27 s; 0.25 s, for 2 M | 0.61 s; 0.39 s, for 4 M |

A backup's commits grow with its series, which the second run made ten times as long. Nothing else that a backup waits for grows.
So the ledger needn't be split: a night's 10 million packs cost each replica four seconds. A view is the whole list of packs, and one of
1 GB is more than a leader should hand to each `check`. That is the first thing to change.

## What binds, in order

| What | At 1,000 nodes | The design |
|---|---|---|
| A backup asks every index server, and polls those where it holds claims | Over 1,000 connections, at about 0.1 MiB each. At 48 nodes the handshakes already show in a tiny backup | It sends its lookups to one node, which forwards them over connections that all backups share. That costs one more hop inside the data centre. Claims last while the writer is open in the ledger, and news of a rival comes with its heartbeat. **Built** (`index-on-many-nodes.md`) |
| Deltas, once claims are met | Up to 41% of ingest, if every server reads every delta | Servers already read deltas only after a lookup has met a claim. They should then read only that writer's. **Built** (`index-on-many-nodes.md`) |
| The leader feeds every replica and hears every report | 4,000 reports a second, and each entry sent 1,000 times | A follower in each rack relays the log and merges its rack's reports |
| Each worker's tally has a sum for every pack | 6 GB on each of 128 workers, and up to 470 million sums sent from each | With over a hundred workers most sums hold one entry, so the array saves nothing. Workers send entries to the keepers, as the inspection of `check` does, and memory is a keeper's share. **Built** (`index-on-many-nodes.md`) |
| A round has at most 128 workers | Ten times the work on under three times the workers | Enough while a round takes hours. Beyond it, parcels go by rack |
| Views | 1 GB to each `check` | Nodes take the packs from their own replicas, as workers do. A host asks only about the packs that it meets |
| Digests | 8% of a core on every node, while anything is being deleted | Keep them whole (`a-day.md`), but hash while encoding, which saves the 1 GB buffer |
| The map | 9,000 groups, 0.7 MB | **Built:** hosts fetch only the pieces that have changed |
| Planning moves | 0.6 s | **Built** (`planning-changes.md`) |

## The alternative: several clusters

Ten clusters of 100 nodes need none of this, and fail apart. Each stores the content that all hosts share once more, and that is small beside
400 TB of hosts' own data. Until somebody needs one store of several petabytes, this is the better design, and the reason why the table isn't built.
