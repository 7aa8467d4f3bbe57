# The catalog stays on the voters

## The problem

Every node held the whole ledger and applied every command. At a million snapshots that was 1.1 GB on each node. A node that didn't vote kept
nothing on disk, so after a restart it fetched 240 MB, and hadn't caught up 40 s later. The target has 2 million snapshots.

A storage node needs the map, the hosts, the writers, the live packs and the ids of the objects to keep. The floor for a restart is reading
those from its own disk, and fetching what it missed. The placement isn't free of snapshots' numbers: each backup leaves an entry for its
writer's packs, and one for its record.

## Options

| Option | Why, or why not |
|---|---|
| Two state machines under one log, and observers run only the first | Whether a command is accepted depends on the catalog. `Finish` asks the host's room and its parent's wholeness, `Open` pins the series' newest, and `Discard` decides which records go. What those commands do is frozen for four levels, so each would need a second form that carries its verdict, and the leader would have to know that before the commit |
| Observers apply the commands to records without their sealed bytes | Several commands read those bytes, and the rest of a snapshot is most of its memory |
| Observers keep the whole log and state on disk | It saves the network, but neither the memory nor the decoding, which was most of the 40 s |
| **Voters send observers the rows that the commands changed** | Chosen. No command is written twice, and an observer can't disagree about what one does |

None but the last was built.

## The design

**Rows.** The state is a set of rows, and each field is in the placement or the catalog (`ledger/src/state/rows.rs`). The large tables are
persistent maps, so the rows that differ between two states are found at the cost of that difference. The same comparison gives the change that an
observer is sent, the whole placement (the difference from nothing), the observer's file, and [the digest](readers-and-digests.md). The list of
fields is exhaustive, so a new field doesn't compile until it has a half.

**Anchors.** Voters apply entries in different batches. A change from position 10 to 20 can't be applied at 15, since a writer that came and went
in between isn't in it. A change for each entry would solve that, but would cost a comparison for each entry, also in a replay. So all voters end a batch at
every 64th index, and an observer keeps its state as of the last such anchor. With another voter it goes on from there.

**The file is only a cache of a transfer (P6).** The replica gets nothing from it until a voter has found that state in its own history, by term,
index and the ledger's age. The age tells apart two histories that used one term and index. Until then the node is the empty observer that it always was
after a restart, so the halt and the milestones meet no new case, and no commit waits for the file. A recovery [does read it](bugs/a-recovery-ignored-the-saved-placement.md).

**A seat.** The leader fills a new voter's log as before. Once that log has come as far as the placement, the node builds the whole state beside
the replica and swaps it in, so its position never falls. It neither leads nor gives a voter's digest without the catalog.

**Recovery.** A node without the catalog gives its remnant, which is all in the placement. The successor takes hosts, operators, rules, holds and the
lock from the newest remnant, and the inventory from the newest catalog. If a placement is ahead of every catalog, commits are known to be lacking, and
every snapshot is held. That placement then also gives the packs' uploaders, rejections and dates of garbage, and the older catalog's trash is
[listed again](bugs/a-recovery-from-a-placement-undid-an-undelete.md).

**A threshold.** A whole copy on every node has a use: a recovery that has lost all five voters can take the trash, the jobs and the audit record
from any node that still runs. So observers keep the catalog up to 50,000 snapshots, where it costs little. They also keep it in a cluster of up to five nodes,
where it might otherwise be on a single one. Following entries is needed anyway, by restarted voters and beside 0.4.0. Nothing changes below level 5.

## Results

`cairn-lab catalog --snapshots 10`: six nodes with 540,000 snapshots, on a busy machine, over loopback. The node that doesn't vote was restarted three times, and missed 200 commits each time.

| | 0.4.0, at level 4 | Now |
|---|---|---|
| It serves after | 2.7-4.3 s | 0.9-1.3 s |
| Its processor time until then | 2.2-2.4 s | 0.6-0.8 s |
| Its memory, with the list of its shards | 957-966 MB | 255-258 MB |
| It fetches | The whole ledger | What it missed |

The ledger was planted as a saved state, so 0.4.0 had no long log to apply, which is its best case. Six nodes with 2 million snapshots didn't fit in memory. In proportion, that node would serve after 3-5 s.
A voter with 2 million had 3.4 GB, and served 22 s after its start.

## What it costs

- A new voter lags while it loads the whole state, and if it is elected meanwhile, commits wait for that. Before, it had the state already.
- A former voter, and every node after a recovery, still has its old log on disk and holds those bytes in memory, though it no longer decodes them.
  To drop them could take a witness from a voter with an old disk (rule 20), so they stay.
- Each voter keeps up to 64 MiB of changes.

## What the loss of all voters still costs

0.4.0 kept the trash, the audit record and the jobs' reports through that loss, as long as some other node hadn't restarted. A small ledger still does. For a large one,
no cheap way was found, and none of these was built.

| Option | Why not |
|---|---|
| The trash's dates and locks in the placement | It is a third row for each forgotten snapshot on every node, a table of waiting dates in the successor, and a new branch of the adoption. It would also be wrong in the dangerous direction: a placement may lack the last commits, and so an undelete, and the snapshot would then be erased. To list the trash again under a hold errs towards keeping, and the rules then expire most of it again |
| The jobs in the placement | Every backup changes its job's row, so each node would be sent, and would save, a report for every backup. Every job makes a new one with its next run |
| The audit record in the placement | It is the only one of the three that nothing makes again. But it has a trail for each host and operator, and every restore adds to one. `cairn audit --json` can copy it off the cluster, which also outlasts the loss of all nodes |
| A voter's whole saved state on some other nodes, never decoded | It is hundreds of megabytes for each copy, and is always old. A former voter's log is such a copy |

## What failed

- The first index of the records' groups assumed one snapshot for each object. Level 4's golden log moves two to one, and the decoded state differed.
- A voter began its changes only after a whole piece of its log, so after a restart of all nodes an observer could be sent everything again. It now
  looks at each anchor.

## Tests

The simulation drops the threshold to nothing in seven seeds of eleven, and compares every state that an observer reaches with the placement of any other node at that position. The
model check takes what is offered and what may be removed from a placement that was made from rows. Every command of the ledger's unit tests is also sent
through the rows. `dev/sim/tests/sim/placement.rs` has the restart, the seat, a wrong placement, and a recovery without voters.
