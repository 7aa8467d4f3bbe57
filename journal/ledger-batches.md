# Spacing the ledger's batches

## The problem

The window is bound by the processor, and each backup makes at least two commits. `cairn-lab ledger --callers 300
--work 1s` imitates that: about 500 commits a second on six nodes. Each cost the nodes 3.3 ms.

The profile had no peak: nearly half was in system calls, with 12% each in `fdatasync` and in switching threads.
A batch costs five syncs, nine calls and a wake-up of every task that watches a replica, whatever its size. At
500 commits a second and 2 ms a commit, nearly every batch holds one command.

## Options

All figures are from one shared 32-core virtual machine at a load of about 90, so trust the processor time more
than the latency. The first row of each pair is the commit "Time the ledger alone, and describe its voters, files
and recovery". The second is "Space the ledger's batches when many writers are at work".

| Load | Batches | All nodes' CPU a commit | Median latency | Commits a second |
|---|---|---|---|---|
| 300 writers, open for 1 s each; three alternating runs | as soon as the disk is free | 2.9-3.7 ms | 1.8-3.3 ms | 476-496 |
| | spaced | 1.5-1.6 ms | 10.5-10.8 ms | 473-483 |
| 300 callers, no pause; one run | as soon as the disk is free | 0.16 ms | 6.7 ms | 39,600 |
| | spaced | 0.11 ms | 13.9 ms | 21,000 |

## The choice

Spacing, by the number of unsettled writers: none up to 32, rising to 10 ms at 232. That saves about 3.5 ms of
processor time a backup when the cluster is busy, and adds about 17 ms to a backup that then takes hundreds. A lone
backup, where latency is the goal, never waits. The lower peak is still forty times what the window needs. The
effect on the window itself was not measured apart.

The same commit stopped sending news of a commit to a follower that has an append under way, since the next append
brings it.
