# What a silent node costs a backup

## The problem

On 40 nodes, chains of small backups took 2.2 to 2.9 times as long while a node or rack was frozen, and no longer than usual if it was killed. A machine without power is silent, so tests that kill had missed this.
A leader that restarted was elected again before it had loaded. And with no fault at all, a commit waited 0.2 s for two timers.

## What was changed

| Cause | Change |
|---|---|
| Before its commit, each backup asked every down node whether the ledger had been replaced, and waited 0.5 s for the silent | It asks as it opens and again beside its commit, and waits for no answer unless [a quarter of the nodes are down](bugs/backup-outruns-successor.md) |
| Nodes that followed a silent voter took seconds to hear of the next leader | The leader greets them, and they pass over voters that are down |
| A restarted leader stood while it loaded, and nodes followed it meanwhile | It does neither until it has loaded |
| A stopped leader left the others to their timers | It names an heir that has all of its log |
| Above 32 nodes the leader waited for the nodes' reports | It asks, in rounds that are a millisecond apart for each node and each waiting backup |
| Every host that a busy leader kept for 0.25 s turned to the same second node | Each picks one at random, and the racks take turns in a host's list of nodes |

The first plan was to ask only the nodes that are declared gone. That would have ended the guard: it is the *successor* that declares the old nodes gone, and to the old ledger the successor's nodes are merely down.

## Measured

These are real processes on 40 nodes in five racks at 8+3, with backups of 200 kB. The machine was overloaded, each figure is one run, and the newer build has other changes too.

| Seconds | 0.6.0 | Now |
|---|---|---|
| A lone backup, median | 0.35 | 0.19, and 0.09 to 0.11 in later runs |
| The same beside a frozen rack | 0.75 | 0.14 |
| Four hosts' median, before the leader's rack freezes and from 6 s after | 0.42; 0.76 | 0.27; 0.19 |
| Their slowest backup then | 2.8 | 3.0 |
| Their slowest when the leader restarts, after SIGTERM and after SIGKILL | 0.79; 0.97 | 0.62; 0.66 |

The ledger was small, so the last row says nothing about loading. The one-off wait for a frozen leader hasn't shrunk.

## The rounds of questions

The first version spaced rounds by the nodes alone. By arithmetic that is about 30 more calls for each backup at 55 backups a second, so it wasn't free in a crowd.
The spacing now grows with the backups that wait, and from seven on 40 nodes the leader goes by the reports, as before. Thirty backups at once made 117 such calls in the simulation, and now make at most 78.
Processor time couldn't tell the two apart: with 48 hosts, in turns, a backup cost the nodes 96, 69 and 61 ms with the first, and 72, 71 and 64 with the second.
