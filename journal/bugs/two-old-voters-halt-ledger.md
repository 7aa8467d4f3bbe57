# Two voters with old disks can drop the last commits, until the third returns

Found by a test of the simulation, written to settle whether the README's one old
disk or the promises' two was right.

**How it showed.** Three of five voters had a commit. Two of them went back to old disks while the third was cut off,
and the other four went on without the commit. The ledger halted when the third returned.

**Cause.** A restarted voter counts once three others have answered, and those may be as ignorant as it is.

**Fix.** None is possible that keeps the cluster going with four of five voters after a power cut: the four have the
same disks in both cases. Asking for all five would stop every backup whenever one voter is dead at a restart.
`docs/promises.md` states the limit.

**Test.** `regressions::two_voters_that_return_with_old_disks_together_lose_no_commit_unnoticed` in the simulation
demands the halt.

**A later mitigation, for backups.** A backup now waits for four of five voters, and with two down a spare node [takes a seat at once](../voters-seats.md). Where none can, the backup warns.
That helps only if the spare is up when the old disks return, so the bug stays open. The two tests `restarts::a_backup_with_two_voters_down…` show both cases. Three ways had been weighed before, and none closes it alone:

| Way | Why not |
|---|---|
| The log counts each voter's starts, so that an old disk shows itself | The witnesses that are left were down, and know only the starts before that. An image of a running machine has the present count anyway |
| A voter that has stopped cleanly needs fewer witnesses | An image has that mark too |
| A backup needs four of five voters | Backups would fail while two nodes are down, which is promised to work |

**Detection.** Each node keeps the set of members that no leader has heard from since that node started. `latest` and listings exit 3 while the silent members, with two nodes that have one of them in that set, are most of the members.
The leader's own memory wouldn't do: the node that dies is often the leader, and its successor would take every earlier restart for a later one. Nor would the log, which is what went back.
The question is a new request, and not part of `IsCurrent`, because `cairn serve` refuses `latest` on that answer, and a node may stay dead for weeks. The tests are in the simulation's `unmet`.
