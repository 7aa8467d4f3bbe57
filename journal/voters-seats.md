# The voters' seats

## The problem

With one of three voters dead, or two of five, the restart of another stopped the ledger: for ever among three nodes, and otherwise for two minutes.
In the same two minutes a backup lay on only three voters, so two old disks and one absence could drop it.

We allowed ourselves only rules that lose no data, and stop in no schedule in which 0.6.0 goes on.

## Taking the seat away at once: rejected

Three lines do it, and a trial with killed voters had backups go on within 0.5 s. But a silent voter may only be frozen or cut off. If it returns just as another falls silent,
0.6.0 goes on, and the shrunken set doesn't. `silent_voters_may_return_just_as_others_fall_silent` runs that schedule both ways, with three and with five voters.
By reasoning, it is also worse when five machines are shut down one by one, since the last ones then become the only voters, and must all come back.

No rule does better for a *silent* voter. Let A be silent, and B crash and restart. In another history C was cut off, A and B went on, and B came back with an old disk as A fell silent.
C has heard the same in both. So either A and B may not go on without C, or B and C may not go on now. That case stays a known issue.

## Pledges at an orderly stop: built

The two histories differ if B has told C beforehand that it won't work with A. That costs nothing if B is about to stop, as for an upgrade or a reboot. B stays bound until its process ends, so nothing has to free it.
A crash beside a dead voter that still has its seat stops the ledger, as in 0.6.0.

## Pledges beside a voter that refuses connections: built, and removed

Up to `3135ff71`, B also pledged when A's machine refused connections. A's next process must fence C before it counts, and that ended the pledge. So B could crash too.
But B then ran on while bound, and each way in which it failed to hear of the pledge's end stopped a ledger that 0.6.0 would have kept going. The table below has four flaws. Then came [a firewall](bugs/pledge-outlives-a-firewall.md),
which no rule can tell from an ended process, and [a pledge that outlived its voters](bugs/leader-resigns-without-end-beside-absent-voter.md). That breaks the condition at the top, so we removed it.
The gain was narrow anyway, since a machine that has died refuses nothing. The figures in this section are from before the removal, and the two rows in which a voter is killed among three or five nodes no longer hold.

A pledge lies in C's memory and holds for one term, so there is no new format, and no old disk can bring one back. A node of 0.6.0 refuses it, which leaves things as they were.

The hostile schedules found three flaws in the first version, and reasoning about the second found a fourth:

| Flaw | Mended by |
|---|---|
| A voter that refused a beat counted as stopped. It might be just ending its recovery, and was then shunned with no fence to come | Only a refused connection counts, and only in its term |
| A voter whose holder had lost its seat shunned the new leader for ever (seed 1,380) | Any leader of a later term frees it |
| A voter stayed bound when the returning one had rejoined with fewer than all witnesses (seed 8,914) | Each message names the witnesses that its sender fenced |
| A voter that the admin vouches for skips the holders, so a stale pledge could serve a later old disk | The command ends the term at every voter that answers, and the others must be named in `--gone` |

With these, 30,000 schedules of outages kept every commit, and 17,121 voters rejoined by their pledges in them. A voter that breaks its pledge is caught at seed 860.
Another test silences random nodes after each storm, and demands a commit wherever the rule without pledges would allow one. The simulation passed 300 seeds, with 86 restarts beside absent voters.

With real processes on an overloaded machine, one run each, a voter restarted 5 s after the others went, and a backup began at once:

| Nodes | The absent were | The voter was | 0.6.0 | Now, s |
|---|---|---|---|---|
| 3 | Killed | Killed | No backup in 15 s | 0.2 |
| 3 | Frozen | Stopped | The same | 0.7 |
| 5 | Killed | Killed | The same | 0.2 |
| 9 | Frozen | Killed | The same | 1.7 |

## Filling seats

One dead voter of five still leaves restarts and two old disks bearable, and a move costs an election and a copy of the state. So seats move at once only when a bare majority is left.
They move only as far as no domain gains most seats, since the silent domain may return as another fails. With two sites that means not at all, until the two minutes are over.

A backup now waits for four of five voters, or for the seats to move, and for ten seconds at most among all backups together. If there is no hope, it warns at once.
Three voters of five nodes count as too few, since two old disks would still name all five. That was a wrong "lasting" for holds too.
A restarted voter now gives every node that it knows a moment to answer, and not only its voters, since an old disk doesn't know who has a seat now.

In the simulation a seat first took 5.4 s to move after two voters froze. A node that followed a frozen voter needed 3 s to hear of the new leader, and the newcomer waited 1.5 s for the frozen voters.
The leader now greets a node after 0.4 s of silence, and a newcomer waits for nobody.

### What the seats don't close

We struck the loss with two old disks off the known issues, and that was wrong. The two dead voters and the two old disks are four of the *old* five, and know of no new seat. If they start before the spare does, they go on without the backup.
The simulation's test missed it, since it restarted all nodes in one instant. With real programs the backup was dropped in 3 of 3 runs when the spare started last, and in none of 3 when it started first.

**No rule closes it,** with six or seven nodes. Call the voters A to E, and the spare F. Compare two histories:

1. A and B lose power. F takes a seat, and C, D, E and F confirm a backup. Everything stops. A and B return, C and D return with disks from before A and B stopped, and E and F stay away.
2. All nodes lose power at the moment at which A and B did, and all but E and F return.

A to D have the same disks in both, and hear the same. The second has two nodes down and no old disk, so they must go on, and then they do so in the first too. A rule could only refuse the backup, but that had just two nodes down as well.
Among seven nodes, a rule could wait for all five that run. But a backup must go on while one of those is slow.

**The bound.** It takes two voters down at the backup, two more with old disks from before the seats moved, and the absence of the third and of every node that took a seat, all at once. A restarted voter [asks every member](bugs/old-voters-miss-a-new-seat.md), and one that has the new seats
is enough to keep it from going on. So two nodes must be away among six. With two spare nodes it is three, which is more than work is promised to bear, unless the second had yet to sync the seats. Listings then exit 3 while the silent nodes could have been most of those that saw a backup.

We weighed three ways round it, and built none:

| Way | Why not |
|---|---|
| A restarted voter waits for every node that it knows, or for the admin's word | A power cut with one dead node would need a person |
| It waits for most members | Four of six or seven are most. In a larger cluster, restores would stop where they go on today |
| A backup warns until an unseated voter has heard of the new seats | It names the danger without removing it, and every backup of a large cluster would warn while two voters are down |

## After a power cut

`cairn recover --trust-disks` lets a restarted voter count itself as a witness. It still fences and catches up, so one false word is borne if another voter has the commits.
The command refuses if a node has seen more than the best log has. In the hostile schedules it is safe whenever the disks are current, and caught when they aren't.

## Every short history

The hostile schedules are random. `histories` in Raft's tests runs the real protocol through every short sequence of steps instead. A step has one event: a crash or an orderly stop with a current, old or empty disk, a power cut with or without the admin's word,
or a move of seats. At the same instant any minority may become the silent one. No history may lose a commit, or stop voters that could go on without pledges. The order of messages within a step is one random draw, so this complements the schedules and doesn't replace them.

All histories begin with an outage, and where a node is spare, also with a move of seats after it. None of these failed:

| Voters; nodes | Steps after that | Histories |
|---|---|---|
| 3; 3 | 2 | 15,488 |
| 3; 4 | 2 | 78,400 |
| 5; 5 | 1 | 2,176 |
| 5; 6 | 1 | 7,040 |

A voter that trusts its disk unasked is caught within one step. The leader's choice of seats, and the members' acknowledgements, are left to the simulation.
