# What `healthy` vouches for

An operator who reads `healthy` takes the next node or disk away. So it must cover the ledger as well as the shards.

## How we knew that it didn't

A test that grows a cluster to three nodes, waits for `healthy` and freezes the first node failed once in CI: no leader was ever
elected. Run 600 times, 40 at once, it failed once, and that was the one run whose healthy status showed a leader and two
followers. The first node was still the only voter. Seats are reviewed five times a second, and `healthy` never looked at them.
Neither the simulation nor the independent check had taken a node away in that fraction of a second.

Waiting for the roles in the test would have hidden it. `healthy` now requires that the voters are those that the nodes call for, and
that the change to them has committed. An independent check polled real processes tightly, and killed the oldest nodes at the first `healthy`:

| Growth | Ledger stopped, before | After "Grow clusters onto slow disks too" |
|---|---|---|
| 1 to 3, one killed | 21 of 200 | 0 of 200 |
| 2 to 3, one killed | 8 of 200 | 0 of 200 |
| 3 to 5, two killed | 32 of 200 | 0 of 200 |

The first simulation test passed without the "has committed" half of the rule. It needed slow disks on the new nodes.

## The same kind of fault, elsewhere

| Case | Found | Now |
|---|---|---|
| A voter's disk hangs | Healthy for ten minutes, at position 2 of 22. Losing the leader stopped the ledger | A write of 10 s sidelines the voter. Comparing positions would flicker under load |
| Growth under load | A new voter had to hold the very last commit. With disks of up to 100 ms at 925 commits a second, 7 of 10 seeds had seated nobody after two minutes | It may lag by one to two seconds. Raft's safety never rested on that rule |
| A spare with a full disk | It was chosen as a voter again and again, and held up a drain | Fullness breaks ties |
| A voter returns as its two minutes run out | `healthy` flickered in one seed of about 900: the list of absent voters was 250 ms old | A node that is up is not absent |

Wrong guess: fullness first ranked above failure domains. A full node has kept room for the log, and passing it over put three of
five voters in one rack. A node with no room at all, or a failing disk, now counts as down instead ([many-disks.md](many-disks.md)).

An invited node doesn't make a cluster unhealthy, since an invitation may never be used.

## Racks: tried, and taken out

With nine nodes in three racks at 4+2, a backup made while a rack is down lies three and three on the others, for good. It outlives
any two nodes, but not a rack. The commit "Keep healthy true to its word through hung disks, load and rack outages" narrowed the code to
2+2 instead, as six nodes do. The next commit took that out:

- Placement runs inside the ledger's state machine, so the new build replayed an old log into other groups, and called three sound packs lost.
  [The format's page](../docs/reference/formats/ledger.md) now says that what a command does is part of the format.
- While a rack was full, backups narrowed and the collector didn't, so every round copied 12 MB of a 19 MB store.
- It was half a cure. After 30 minutes the absent rack's slots go to the other racks anyway.

## Racks: moving slots back

Writers still use whatever nodes are up. The leader then moves slots out of any domain that has more of a group than its parity,
with the machinery of a drain, and `healthy` waits for that. The log holds the moves and not the rule, so the first fault above
can't recur. No pack is rewritten, which removes the second: 3+3 becomes 2+2+2 by copying a third of the shards, one for one. And it
doesn't matter how the group came to be crowded, which removes the third.

Nine nodes in three racks, 20 files written during one rack's reboot, and another rack destroyed after `healthy`: all 20 restore.

| Question | Answer |
|---|---|
| Spread as evenly as can be, or only until a domain's loss is borne? | The latter. More would move data for no promise. `status` gives the true number of domains |
| Is a layout that can never bear a domain unhealthy? | No, or two racks could never be upgraded node by node. `status` says so in a line of its own |
| Is a cluster unhealthy while a full rack prevents the moves? | Yes. It could bear a rack, and doesn't |
| Move the groups of open writers? | Only every 30 s. A writer that goes round a slow node would make a new group after each move. Never moving them would let a stuck backup keep the cluster unhealthy |

A move takes a free node, so on seven nodes at 4+2 a target that died in mid-move left nobody to take the slot, and couldn't be
drained. A slot may now go back to the node that it was leaving.

The planner counts slots, not bytes. It passes over full nodes, but can fill one.
