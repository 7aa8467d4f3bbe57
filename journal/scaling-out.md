# Scaling out

The goal asks that 48 nodes take in at least 80% of eight times what six do. With one group for each writer it was 76%
(`scale.md`): a pack waits for the slowest node of its group, machines differ by up to a factor of two, and a run ends with its
slowest client.

All runs here used 48 virtual machines of 2 cores as nodes, at 4+2, and 48 of 4 cores with two clients each. Every client backed up
400 MiB that doesn't compress, and every backup was restored and compared. Figures are GB/s of new data until the last client ended.

## Three ways to use several groups

A writer that has written two large objects asks the ledger, in one commit, for up to eight groups that go round the cluster. Small
backups never ask. "Try several groups a writer, chosen by count or by time" has all the variants; they took turns on one cluster.

| | Run 1 | Run 2 | Run 3 | Slowest client over the median |
|---|---|---|---|---|
| One group | 6.11 | 6.25 | 7.33 | 1.15, 1.15, 1.24 |
| Four groups, the one with the fewest uploads | 6.70 | 6.34 | 8.81 | 1.10, 1.05, 1.08 |
| **Eight groups, the one that should be done soonest** | 6.77 | 6.88 | 9.91 | 1.06, 1.04, 1.07 |
| The same with four uploads in flight, not two | 5.98 | 7.06 | 9.52 | 1.05, 1.03, 1.04 |

More uploads in flight gained nothing, and would take a 2-core client past its 128 MiB. Counting uploads alone is weak when there
are only two, since most groups then have none.

Every variant was faster in its third run, by when the nodes' page caches were full. Memory that a virtual machine touches for
the first time is slow, and that is the likely cause. The next runs filled the caches first.

## Against six nodes

The sizes took turns, each alone, on the same machines.

| Nodes | Run 1 | Run 2 | Run 3 | Of linear, by medians |
|---|---|---|---|---|
| 6; another 6 | 1.06; 0.91 | 1.04; 1.16 | 1.26; 1.16 | |
| 12 | 1.96 | 2.73 | 2.59 | 117% |
| 24 | 3.89 | 4.61 | 4.57 | 103% |
| **48** | 6.59 | 7.12 | 7.53 | **80%** (run by run: 84, 81, 78) |
| 48, one group | 4.96 | 5.79 | 6.04 | 65% |

That meets the goal with nothing to spare. The stragglers are gone, and what is left is that every client is slower. To see whether
Cairn or the machines cause that, the same 48 were also run as eight separate clusters of six, all at once, which share nothing
but their hosts and network:

| | Run 1 | Run 2 | Run 3 | Median client, s |
|---|---|---|---|---|
| Eight clusters of six | 7.85 | 7.44 | 8.07 | 4.3, 4.3, 3.8 |
| One cluster of 48 | 7.71 | 7.11 | 7.46 | 4.9, 5.4, 5.1 |

So one cluster reaches 92 to 98% of eight separate ones, and those reach only 88% of linear. The median client is a fifth slower in the
large cluster, though. It makes 48 handshakes in place of six for its 50 packs, and most of its connections are idle between packs;
which of the two matters wasn't measured.

## What it costs

- Up to 10 of 4,800 packs in a run were written twice, as a node lagged behind its group. With one group none was.
- Salvage of a large backup has up to 48 nodes to hear from in place of six, and a node that is drained waits for more writers.
- A snapshot's own packs lie in more groups, so the loss of three nodes of one group touches more snapshots, each less. The
  groups themselves are the same ones as before, so such a loss is no likelier.
