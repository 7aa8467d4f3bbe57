# A new leader made a waiting change a second time

Found by an independent test of the ledger, by a model.

**How it showed.** `cairn forget` was applied, and waited for most of the nodes. They returned under a new term, and somebody undeleted the snapshot. The first command then forgot it again.

**Cause.** Only the leader's memory knew which tickets had been used. The next leader answered that the ticket had lapsed and nothing had changed, so the command took a new one.

**Fix.** From level 6 the ticket is in the log, and the ledger keeps the outcomes of the last 1,024. A ticket that is older than those is refused with advice to look at the audit record.
If a leader dies between two commands of one change, the earlier ones are still repeated; they are those that protect.

**Test.** `changes::a_later_leader_answers_a_repeated_change_without_making_it_again` in `dev/sim`, and the test of `state/tickets.rs`.
