# Our own Raft, because of rule 20

## The problem

A voter may come back with an old or empty disk, and can't tell. Raft's proof assumes that this never happens.
The fix has to reach into elections and replication, so the first question was whether a library lets it.

## openraft 0.10.2

Read, not built. What its source says:

- By default a follower whose log went back makes the leader panic (its FAQ, "Can I wipe out the data of ONE
  node"). `Config::allow_log_reversion` and `Trigger::allow_next_revert` only reset the leader's progress. The
  former's documentation says that it "adds no quorum-safety check and no recovery", and the FAQ walks through
  the lost commit.
- The application delivers `vote`, `pre_vote` and `append_entries` itself, and `RuntimeConfigHandle::elect`
  turns elections off. So keeping a restarted voter silent can be expressed.
- The rest has no call. Ending a term on the *other* voters would take a forged vote request. Catching up with no
  leader, which a whole cluster must do after a power cut, would take writing its log store behind its back
  before `Raft::new`, while answering others' surveys from that same store.

So it can be done only by building half a Raft beside it, against internals that may change before 1.0. We wrote
the protocol instead, without I/O, and the simulator steps the code that ships.

## What a restart must undo

A survey of three other voters isn't enough, since others may still be *counting* what the voter forgot.

| Interleaving, with five voters | Answer |
|---|---|
| The leader has R's acknowledgement of entry 9. R forgets it and surveys A, B and C, who lack it. The leader then reaches A, and commits. R, B and C elect B | R first moves the witnesses to a new term. A then refuses the leader, or had entry 9 when it answered |
| A candidate has R's vote for term 7. R forgets it, sees only term 6, and votes for another in 7 | R enters term 7 itself, and a vote in 7 needs a promise made in 6 by the same process |
| The candidate's term is far above what any witness shows | A pre-vote carries the real term, and only those who promised are asked to vote. So a quorum had reached the term before |
| All five restart, so nobody leads, and nobody may vote | Each copies the best log that it was shown, straight from its holder |

For the last row the other option was to keep the best log's last id as a floor under one's votes, and copy
nothing. It is less code, but if the holder of that log dies, nobody can satisfy the floor. It also leaves three
voters stuck after a power cut with one empty disk, since that one never becomes a witness.

The price is an election whenever a voter restarts or is seated. The deposed leader stands again at once.

## What stays stuck

A restarted voter needs three of the other four. With two dead and a third restarted, the two that remain can't
rule out that the third and the two dead ones committed something. No safe rule does better without trusting a
disk. What shrinks the window is moving a dead voter's seat, which happens after two minutes, and the way out is
`cairn recover`. An only voter has no witness; it waits five ticks and asks its seeds, in case the cluster has grown
since its disk was copied.

## More old disks than rule 20 bears

This was at first only a documented limit, and it was worse than the page said. A one-node cluster whose `data/` was
put back reissued a writer number. Another host's pack took the old pack's id, the first host's cache vouched for it,
and its next backup exited 0 and didn't restore, while `status` said healthy. The one guard, a node that stopped
sweeping, told nobody but its log. And four old voters of five could outvote a fifth that was up and a little slower.

| Option | Verdict |
|---|---|
| Demand all four other voters, which bears two old disks | One dead machine would keep the cluster down after a power cut |
| Wait up to 1.5 s for the voters beyond the three witnesses | Built. One voter that remembers and answers now outweighs any number of old disks |
| Take a client's word for how far the ledger had come | Any host could then stop the cluster |
| Rebuild the log from a non-voter's replica | It may lag too, and `cairn recover` already rebuilds from the disks |
| Halt on any node's proof, until `cairn recover` | Built |

The proof that needs no survivor is a file beside `data/`. It is never synced, since an older one is true as well.
Position alone was too weak for it: each restart adds an entry, and one backup is only two. So it holds the last writer
too. The leader compares its own before it serves anyone.

A node that had seen the lost commits used to apply the new history on top of them, once that had grown longer. It now
compares the term of the entry before, as a follower does.

Nothing inside the cluster can tell when every machine goes back whole.

## Joint consensus, not single steps

Single steps pass through two, four and six voters. With two, A's only witness is B, yet A and a newcomer C make
a quorum of the next three that B never hears of. Under joint consensus every change is committed by a majority of
the old voters, so the old voters' witnesses always know of it. It cost one more list in `Voters`.

## Voters that change during a survey

A restarted voter asked each witness once, and took the voters from the best log that it had been shown. If they
changed afterwards, it could wait for ever for a node that had been drained and removed. The leader's calls didn't
help, since the leader had answered already. Nothing was lost, but the voter never counted again, and the cluster
stayed unhealthy and one failure short of stopping.

Simulation seed 679 showed it at commit ebb341c. A minute after its restart, node 3 still held reports from nodes 2 and
4 that named voters 1, 2 and 3, and node 1 was gone. Raft's own 100,000 seeds had missed it, because their calm brings
every node back, dismissed or not.

| Option | Verdict |
|---|---|
| Ask a witness again when it calls | Not built. A leader calls every 100 ms, and would keep the wait for stragglers open. And a witness that has itself restarted needn't call |
| Take the voters from the leader's entries, or from what the node observes | Not built. A second source of voters, outside the argument for rule 20 |
| Start the recovery afresh after a while | Not built. Each new fence costs an election, and it forgets what a witness that has since died had shown |
| Ask the known voters again | Tried. It stays stuck when both others of three are replaced, and the new leader had answered before it was a voter |
| Every 0.5 s without witnesses enough, ask the voters and all who have answered | Built |

The test for readiness and the fence are as they were. A newer report replaces the older, which is what the voter would
hold had the first answer been lost, so the safety argument already covers it. A failed call leaves the older report in
place. A restart that ends within 0.5 s sends nothing more; a voter that is stuck sends each witness two more calls a
second.

Two tests failed before the fix, at their first seed. One drains a voter in the ledger service. The other cuts a
restarted voter off from those about to be dismissed, at each turn of its recovery, with an honest, old or empty disk.
They now pass 500 and 1,000 seeds. Any change of timing can move a seed off its bug, so seed 679 was also run with the
new calls held back for a minute. Its log was the failing one up to that point, and then the voter recovered and the
run passed. With the fix, 100,000 Raft seeds (938,000 elections, 4.62 million commits) and 4,000 simulation
seeds passed. The four weakenings that the table below shows as caught still are, now first at seeds 0, 18, 7,161 and
1,888.

## Testing

`cargo test -p cairn-raft` steps the protocol and its real storage through delayed, lost and repeated messages,
pauses, torn writes, failed syncs, changes of voters, and old and empty disks. 100,000 seeds passed
(`SEEDS=0..100000`), with 985,000 elections and 4.75 million commits.

| Left out | First seed that shows it |
|---|---|
| Rule 20 | 0 |
| Waiting for the sync | 358 |
| The new term | 4,439 |
| Refusing empty witnesses | 4,798 |
| Promises that lapse at a restart | none in 4,000. It rests on the argument above, and `a_promise_lapses_at_a_restart` tests the rule itself |

Plain Raft passes the same schedules when the disks are honest, so the first row is about the disks.

The service's 20 tests (`cargo test -p cairn-ledger --test service`) passed 500 seeds each. Once, with 1,000
simulated nodes, 500 commits in a row took 3.1 s of virtual time, and the last observer had them 61 ms later. Once,
six real nodes with a 3 s lease shared two cores with 150 backups and 40 busy loops, and saw no election, no
eviction and no node marked down.

## Wrong guesses

- Leaving out the new term went unnoticed for 20,000 seeds. A lost commit shows only if a later election happens
  to profit from it. The checker now asks, at each commit and election, whether the quorum still remembers, and
  the schedule takes a disk back just after its answer was counted.
- A survey first voided the witness's promises too. Removing that broke no test, and the argument turned out not
  to need it, so it went.
- With syncs of up to 5 s, no leader was ever elected: voters grew impatient 0.75 s after their own sync, while
  the candidate waited for the slowest. A voter now backs its candidate for as long as it answers a probe.
- A node with an empty disk waited to be called by a leader. After a power cut with three voters there was none.
  A survey now wakes it.
- How long a voter had been down was the leader's memory. Seating its successor takes an election, which wiped
  that memory, and with it the wish. Every node now keeps the record.
- A killed leader sometimes cost over a second. After a split vote each voter stayed loyal to a candidate that had
  given up, and the client then slept 200 ms before it followed a good redirect. Both are gone.
- A voter whose disk failed kept its leader, and so never turned to observing. Its replica stood still, and it
  could not have swept the disk that had filled.
- The driver deadlocked with real threads, which the simulator doesn't have: a watch channel's guard lived to the
  end of a statement that took the driver's lock. The status is now handed out only by copy.

## A first node's old disk, booted first

A disk from before the cluster grew says that its node is the only voter. If that node booted first after a power cut, it led
alone, found itself short of its milestone, and halted the real ledger too, for one old disk. The milestone now records whether there
were other voters, and a log that ends before it waits for them. Asking only "were there others" would have stranded a cluster that
had shrunk to one node just before a power cut, since the milestone isn't synced. If the milestone goes back with the disk, the halt remains.
