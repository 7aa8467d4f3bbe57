# The leader resigns without end beside an absent voter

**How it showed.** Seed 107 of the simulation, at commit `bce8f3eb`, has four nodes, of which one voter goes away. The same node is then elected over 2,000 times in ten minutes, and the spare node never gets the seat.
In seed 44 the ledger starts by itself after a power cut, and `recover --trust-disks` then says that no node remembers the members.

**Cause.** In seed 107 the leader had [pledged](../voters-seats.md) to do without a dead voter, which then lost its seat in the same term and came back as a spare node. The pledge's only holder died, so nothing could free the leader.
Each time that the spare answered, the leader ended its term to be free, and stayed bound.

In seed 44 the three voters that were left had become the only ones, so the ledger rightly started while the command asked the nodes. A node read its members, and then, a commit later, its copy of the ledger. Members that are older than the copy count as unknown.

**Fix.** Only a process that is about to stop pledges, so no pledge needs to be ended. A node reads its members after its copy, and the command doesn't judge the voters' disks once it has found a leader.

**Test.** `cairn-sim --seed 107` and `--seed 44`, and `no_outage_breaks_safety` in Raft's `outages`.
