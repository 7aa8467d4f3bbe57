# A voter that woke without its seat never followed the ledger again

Found by an independent trace of a failing seed, by a model.

**How it showed.** A voter was frozen until it lost its seat, and woke in fits around an election. It applied no more commits, yet `status` said `healthy`, and `gc` waited for it without end.

**Cause.** The task that asks for commits slept until the status differed from the one that it had seen. A call of a later term took the leader away, and a greeting put the same one back before the task ran.
The leader counted any node that reported as up.

**Fix.** The status says whether the node observes, and the task waits for that. Besides, the leader marks a node down that lacks commits and has applied none for 30 seconds, whatever the cause.
A node that takes longer to fetch a large state is therefore down until it has it.

**Test.** Both tests of `following` in `cairn-ledger-service`.
