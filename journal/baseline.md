# The baseline

The commit whose subject begins `Baseline:` is the first on which the main job ran whole. It has a file per
shard, the system allocator and no tuning of any kind.

| Check | Result |
|---|---|
| 300 `cairn backup` processes at once, three nights, six nodes at 4+2 | All 900 snapshots restored equal from empty caches; again with the leader and another node killed; again after every node was killed and restarted |
| Linux 6.1 source, 78,599 files, 1.31 GB | Restored equal. The first host sent 428 MB with parity; the second had 2.6 MB of new content and sent 14 MB, all of it trees |

Its first window, on a 32-core machine that compilers kept at a load of about 110:

`cairn-lab window --hosts 300 --files 100 --history 1 --nights 2 --tools cairn:6`

| Night | Window, s | Client CPU, s | Node CPU, s |
|---|---|---|---|
| First backups | 2.60 | 11.6 | 6.1 |
| With expiry and collection | 1.33, 1.61 | 5.3, 5.4 | 6.5, 7.8 |

That is 18 ms of client CPU for a backup of about 100 files, and as much again on the nodes.

## What nearly stopped it

One start of `cairn dev` in about ten hung. A tuple expression kept a read guard of the Raft status alive while
it took the state's mutex, and the driver takes them in the other order. The simulator runs on one thread and
can't see such a deadlock; only real processes under load did.
