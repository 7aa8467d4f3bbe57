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

## Its window on a quiet machine

`cairn-lab window --files 150 --history 1 --nights 1 --tools cairn:6 --fleet-dir /dev/shm`: 2,000 hosts, 300 at once, all
restored, 32 cores, alternating with the commit "Keep the simulator out of a plain build".

| | Window, s | Client CPU, s | Node CPU, s, collection included |
|---|---|---|---|
| Baseline | 4.74, 5.13, 6.34 | 38.5, 40.3, 44.7 | 63.2, 64.5, 75.0 |
| Later | 1.68, 2.09, 1.95 | 27.2, 30.2, 28.7 | 22.6, 23.4, 23.5 |

With twelve nights of history and 400 files a host, the baseline didn't finish in 230 s, twice; the later code took 151 s.

Not everything got faster. One client on 32 cores backs up the Linux tree in 0.98, 2.38 and 0.87 s on the baseline, and in 1.99,
1.91 and 1.66 s later; it restores in 0.93, 1.69 and 1.07 s against 1.68, 1.96 and 4.07 s. In between, the client's memory was
bounded, its network work moved to one thread, and large uploads began to compress harder. Which costs most wasn't measured.
