# Changing a released ledger

## The problem

Version 0.1.0 stored the ledger's in-memory types directly, and `apply` chose nodes by itself. So every change was a change of
format, and nothing said so. With one line of placement changed, a rolling upgrade of eight nodes made the replicas disagree on
the groups, the sweeper deleted live shards, and three of six snapshots stayed damaged. A node that met an unknown command froze its
replica and went on voting.

Only one option was built for each question below. The others were turned down on paper, for the reasons given.

## Frozen types, matched by name

Going back is safe only if a new build *writes* level 1 until the level rises, so conversion is needed both ways.

| Option | Why not, or why |
|---|---|
| Hand-written conversions | Some 30 types in two directions, and every new field edits them. A command's level would be a list that someone must remember, also for a new field deep inside `Policy` |
| One set of types, whose serde skips new fields at level 1 | Nothing is frozen: reordering two fields would still change the format silently |
| Take no snapshots at level 1, and convert one way only | An admin may hold the level for weeks, and the log would grow all that time |
| **Frozen copies, converted through MessagePack by name** | The conversion is two lines. A command is of level 1 exactly if it survives the trip there and back, so nobody lists anything |

The price is that a rename breaks the conversion at run time and not at compile time. The golden log catches that. It has 1,403
entries, with all 34 commands accepted at least three times, and the 0.1.0 code wrote it and its digests.

## Decisions

The leader runs the policy on its applied state, which lags what it has proposed. Three things followed from that.

- The turn that spreads writers over the nodes was the writer's number, which isn't known before the commit. All the `Open`s of
  one batch would have got one group, so the leader counts those under way.
- A group can be chosen just before one of its nodes begins to drain, and a drain can miss a group that was made just before it.
  `apply` refuses both as stale, and the leader decides again. One lock over all proposals would have been simpler, and would have
  ended batching.
- Widening a group when its last writer settled was a choice hidden in `Finish` and `Close`. It is now the leader's upkeep.

## The hold

The obvious place for "stay at level 1" is the ledger, but level 1 has no field for it, and in the middle of the first upgrade
there may be no leader. So each node keeps the hold in a file and reports it. One node's hold is enough, because the level waits
for every member anyway.

## Making 0.1.0 refuse

0.1.0 takes a log record of a later version for a torn tail, and an entry that it can't decode freezes it. It does stop at an
`identity` file of a later version, and reads that first. So that file's version is the level, and it is rewritten before anything of
that level is stored or applied. Non-voters need this too, since they write shards.

With the real 0.1.0 binary on four nodes: a backup taken by the new build under a hold was listed and passed `check --read-data` after
going back. After the rise, a voter and a non-voter each exited with "ledger identity has format version 2, but this build reads
version 1; upgrade Cairn", and no file under `data/` had changed.

## The digest

The first plan was a running hash, folded over each command's outcome. It has two faults. A level-1 snapshot has nowhere to keep it,
and it sees only what outcomes show. Any digest that is merely *reported* has a worse one: the sweeper runs 200 ms after a commit, so
the shards are gone before the report arrives.

So the digest covers the whole state, and the sweeper waits for it. The reference is most voters, not the leader, since the leader can be
the wrong one. A wrong leader could also make sound nodes delete, through the view that it gives a collection, so the second mark
waits for a comparison too.

The cost is that a deletion waits for the next mark. Marks are spaced by twenty times the hashing, up to 30 s.

## Views

Hashing, saving and viewing all need the state at one position without holding up commits. The large maps are now `imbl`'s, whose copies
share their nodes. Copy-on-write of whole maps would only have moved the copy to the next commit. Paging each listing by a cursor would
have needed a pinned state on the leader anyway, and new code for each listing. Instead any reply over 8 MiB is fetched in parts.

`cargo run -p cairn-ledger --example large`, with a million snapshots. One run of each, in the development profile, side by side on a
32-core machine with a load above 100, so only the orders of magnitude count:

| | 0.1.0 | Now |
|---|---|---|
| Pinning a view, under the write lock | 144 ms | 7 µs |
| Copying the state | 814 ms | 1.9 ms |
| Building the view, under no lock | | 750 ms |
| Encoding and hashing the state | 1.9 s | 4.7 s |
| Processor time of the whole run, for each of its two million commits | 10 µs | 16 µs |

The last row includes all else that level 2 adds to a commit. In the window a commit costs the nodes about 1.5 ms in all
([ledger-batches](ledger-batches.md)). The view is 41 MB in both.

## The window's commits

`cairn-lab ledger --callers 300 --work 1s --duration 4s`, on six nodes. Three alternating runs of development builds, on the same busy
machine. "Now" also has the new encoding of messages, and no node had anything to delete, so no marks are counted.

| | Commits a second | Median latency | All nodes' CPU a commit |
|---|---|---|---|
| 0.1.0 | 459, 459, 440 | 11.3, 10.9, 27.7 ms | 1.77, 1.73, 1.16 ms |
| Now | 457, 455, 442 | 11.3, 11.0, 11.1 ms | 1.90, 1.91, 1.68 ms |

## What the tests catch

| Planted | Caught by |
|---|---|
| The sweeper doesn't wait for a comparison | `a_replica_that_differs_is_reported_and_deletes_nothing`: the node deletes its shards |
| A non-voter doesn't note the level on its disk | `no_backup_fails_while_nodes_of_two_levels_run_together` |
| Level 1's policy starts one node further on | The golden log, at line 40 |
