# A deputy's copy brought a finished round back

**How it showed.** One of a round's two workers was away when it ended. It returned, and the other died. The next collection then resumed the old round, also outside `--collect-at`. Nothing was lost, since a resumed round marks again before it retires anything.

**Cause.** Only the workers heard of the end. The one that missed it had its own part of the bookmark, and as a deputy the other's.

**Fix.** Every node that is up notes which run has ended the round, and no bookmark of that run or an earlier one counts. The ledger's time of the last collection wouldn't do, since each batch of a round sets it.

**Test.** `a_deputy_does_not_resume_a_round_that_has_ended_without_it` in the simulation.
