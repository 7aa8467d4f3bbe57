# What `healthy` vouches for

An operator who reads `healthy` takes the next node or disk away. So it must cover the ledger as well as the shards.

## How we knew that it didn't

A test that grows a cluster to three nodes, waits for `healthy` and freezes the first node failed once in CI: no leader was ever
elected. Run 600 times, 40 at once, it failed once, and that was the one run whose healthy status showed a leader and two
followers. The first node was still the only voter. Seats are reviewed five times a second, and `healthy` never looked at them.
Neither the simulation nor the independent check had taken a node away in that fraction of a second.

Waiting for the roles in the test would have hidden it. `healthy` now requires that the voters are those that the nodes call for, and
that the change to them has committed. A second reader polled real processes tightly, and killed the oldest nodes at the first `healthy`:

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
  [The format's page](../docs/formats/ledger.md) now says that what a command does is part of the format.
- While a rack was full, backups narrowed and the collector didn't, so every round copied 12 MB of a 19 MB store.
- It was half a cure. After 30 minutes the absent rack's slots go to the other racks anyway.

The whole cure is to move slots back when a domain returns, with the machinery of a drain. It isn't built, and the operations guide states the limit.
