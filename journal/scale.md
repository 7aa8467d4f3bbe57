# Scale, on real machines

All of this ran on virtual machines (AMD EPYC) whose traffic goes through tunnels that use their own cores, so a
node takes in about 250 MB/s and speeds differ from machine to machine. `docs/performance.md` has the figures.

## The index at 1 and 6 billion entries

The guess was that a batch's fan-out would be the limit: at 6 billion there are 256 ranges on 100 nodes, so 1,000
ids go to nearly every node, ten to each. It was. One client with one batch in flight saw a median of 3.6 ms at 1
billion and 7.2 ms at 6 billion, and with 16 in flight its four cores were the limit (1.29 M and 0.39 M lookups a
second). A real backup asks about 30 ids at a time, so it meets at most 30 nodes a batch.

Three things went wrong:

- **A merge that never ended.** Adding a night's 100 M entries on top of the 6 billion split all the deltas, but
  jobs went on running. A merge of 393,000 to 524,000 entries was written as two segments, which qualified to be
  merged again. The simulator's stores are too small to reach that size. It is fixed, but the run wasn't repeated, so
  there is no time for consolidation at that size, and the lookups measured meanwhile paid for the loop. `full-index.md` has the second run.
- **Memory.** Nodes held about 730 MB for 120 M entries each, 6 bytes an entry, where filters need under 2. The rest
  was freed memory that the allocator kept. Nodes now return it.
- **Disks.** 6 billion entries don't fit 48 machines with 8 GB each, and on 100 two nodes reached their reserve.

## Scaling out

Each client backed up 400 MiB that doesn't compress, with two clients for each node, at 4+2 throughout. GB/s of new
data, counted until the last client ended, in the order run:

| Nodes | Run 1 | Run 2 | Run 3 | Median client, s | Slowest client, s |
|---|---|---|---|---|---|
| 6 | 1.05 | 1.01 | 0.95 | 4.5, 4.7, 5.1 | 4.8, 5.0, 5.3 |
| 12 | 2.15 | 2.00 | 1.84 | 4.5, 4.9, 5.3 | 4.7, 5.0, 5.5 |
| 24 | 3.87 | 3.54 | 3.24 | 4.7, 5.1, 5.7 | 5.2, 5.7, 6.2 |
| 48 | 7.86 | 6.15 | 4.88 | 4.6, 5.1, 5.9 | 5.1, 6.5, 8.3 |

The median client at 48 nodes keeps 86% to 98% of its speed at 6. The total is 94%, 76% and 64% of linear, because a
five-second run ends with its slowest client. A writer keeps one group for its whole life, and a write waits for all six
shards, so one slow machine slows the twelve clients whose groups include it, unless it lags by 750 ms and is dropped.
Every size slowed from run to run, for a reason not found. Giving a writer several groups and sending each pack to the
least busy is the next thing to try; `scaling-out.md` does.

## 300 client machines

2,000 hosts, six or seven on each of 300 machines, one at a time on each, into 12 nodes at 8+3. The first backups took
22.4 s. Later nights took 7.4 s with no added delay, 5.9 s with 20 ms and 8.5 s with 80 ms: the delay hid in the noise of
tunnels that are set up on first use. A small backup took 0.4 s at 20 ms and 0.8 s at 80 ms, which suggests about seven
round trips in a row: connect and handshake, open, look up, connect to the group, pack, segment, commit. On the last night
one machine hadn't reported when the machines were given back, so that window covers 299.

## 200 node processes on one machine

600 hosts backed up and restored over three nights, on an overloaded machine. Nodes used 93 to 100 CPU-seconds a night,
collection included: every node applies every commit, and every node joins every collection. That is the price of a replica on
each node (`ledger-replicas.md`). It is half a second for each node, and matters only when they share a machine.
