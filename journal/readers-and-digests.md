# Readers, digests and the queue in a large ledger

## The problem

From about 560,000 snapshots, `cairn status` deposed the leader. It looked at every snapshot under the replica's lock, the next commit waited for that lock,
and Raft's own messages waited behind the commit. Each swap of segments had every node encode its whole ledger for a digest, and test each of its records. Each request
of a waiting backup went through all waiters, and each opening through all open writers.

The floor is one look at each job for a listing, no wait at all for a commit, and the cost of what changed for the rest.

## What was changed

| Change | Before | After |
|---|---|---|
| A clone of the ledger shares the hosts, jobs, writers, map and tombstones too. Every query reads a clone, and on another thread unless the ledger is tiny | Most queries held the lock | None does |
| Each series has a summary, which isn't stored: its count, its bytes and its last snapshot | A listing decoded every record, and each backup added up its host's | One look at each series |
| Writers are indexed by host and by parent, and the running backups are counted as they come and go | A pass over all writers, several times for each backup | The host's own |
| From level 5 a digest is a sum over rows, updated from the last by the difference of the two states | All of the state was encoded | The rows that changed |
| The sweeper finds dropped records by a difference too, and the note of tombstones is made only when one may be new | All records and tombstones at each swap | Those that went |
| The schedule judges expiry from the leader's clone, a series at a time | It fetched all snapshots | It keeps those that expire |
| The queue is sorted, with its waiters also indexed by when they lapse | Three passes for each request | A binary search |

These were measured only together. At 500,000 snapshots, optimised, the old digest took 0.49 s at level 4 and 2.4 s at level 5, where the state was 33 bytes a snapshot larger
(`--example large 500000 1 LEVEL`, one run each). Rows are therefore hashed in postcard wherever that loses nothing.

A lock that readers never hold was considered: `Replica::read` could hand out the current state behind a counted pointer. But the sweeper and the index rely on the guard to keep their
own lists in step with the replica, so it stays for short reads.

A sum that is only updated doesn't see a row that is damaged in memory and never changed. Every row is therefore hashed again each half hour, and when a node sweeps all its shards.

## Listings

`cairn-lab catalog --snapshots 10`, and `--nodes 1` for 2 million, since five voters of that size didn't fit in memory. There were 5,000 hosts and 54,000 jobs. The seconds are the
least and the most of three runs, on a machine with two to three times as many busy threads as cores. The two builds ran one after the other. Beside each is the slowest commit
meanwhile, which includes its sync and its wait for a core.

| | 0.4.0, 540,000 snapshots | Now, 540,000 | Now, 2 million |
|---|---|---|---|
| `status` | 1.2-11.2 s; 7,497 ms | 0.77-0.79 s; 32 ms | 0.63-0.68 s; 17 ms |
| `host list` | 2.4-8.7 s; 4,031 ms | 0.67-0.78 s; 42 ms | 0.51-0.62 s; 51 ms |
| `host usage` | 0.29-0.50 s; 142 ms | 0.29-0.31 s; 104 ms | 0.27-0.32 s; 15 ms |
| `job list` | 2.7-4.0 s; 309 ms | 1.3-1.4 s; 61 ms | 1.2-1.3 s; 32 ms |

That build still decoded each job's last record up to four times. It now does so once, which hasn't been timed.

## The queue

`cairn-lab herd` starts 17,000 backups at once, for 1,000 places that each holds for 5 s on average. That takes 85 s at best.

In two runs they took 94 and 96 s, none failed, and the leader used 0.57 and 0.64 of a core. The goal of half a core is missed. On 0.4.0 they hadn't ended when the run was stopped after 170 s.

The queue's own code is 3% of the leader's profile. The rest is flat, and is mostly the serving of requests, so the next gain would be fewer of them. A waiter far back could ask less often, but
a place would then stay empty longer whenever backups end sooner than the running ones' ages suggest.
