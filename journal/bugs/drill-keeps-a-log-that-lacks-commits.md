# The drill of an interrupted recovery failed by chance

**Found by** continuous integration, in two of five runs.

**How it showed.** Once the four forgotten snapshots were listed again after the recovery. Once the drill said that a follower never reached the leader's position, two seconds into a wait of three minutes.

**Cause.** The drill keeps one voter's log, which must have every commit: if a milestone or a shard proves that the best copy lacks any, a recovery lists the trash again, since the lost commit may have been an undelete.
It waited until a follower's gauge showed the leader's position, and then killed the nodes one by one. But the nodes' own jobs go on committing, and one opens a writer just after the last backup.

- In the second failure the wait had ended, and the function that waits asked its condition once more. The milestones show the follower at 75 and all others at 76, with one more writer.
- The first is what follows if such a commit lands between the follower's death and the leader's. The recovery had replaced that run's logs, so the old drill was run 48 times more on a busy machine, and
  printed where each log ended. In three the kept one was behind, and exactly those three failed in that way.

The gauge also counts entries that a follower has applied and not yet written.

**Fix.** The drill kills the nodes first, and then keeps the log that ends last, by term and index. That one has every commit, whenever each node died. It prefers a follower, and judges listings as before. It passed 48 of 48 runs beside the old one.

**Not taken.** Killing a second voter would make every later commit need the follower's disk, but the spare node then takes a seat at once. The leader's log won't do, since three followers can commit before it has written.

**Reviewed** by a model that wrote neither the drill's change nor the product, from the code.

- The judgement is unchanged: each listing must be exactly the snapshots that were kept, and one log of the five nodes survives.
- The setting is narrower than in 0.6.0, which kept a fixed node's log. That drill demanded more than the manual: 0.6.0's `docs/reference/ledger.md` says of the trash, "If the copy is known to lack commits, its snapshots are listed again", and its known issues had the same.
  So the old drill could fail on a correct product, and the new one is as strict as the promise.
- The five nodes include a majority of the voters, so the log that ends last has every commit. The choice depends on no timing.
- No drill now recovers from a log that lacks commits.
