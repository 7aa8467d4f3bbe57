# A push beside backups froze the leader for good

**Found by** an independent test of the mirror, by a model.

**How it showed.** The leader stopped answering, and no other node took over.

**Cause.** The push took two read guards of the replica in one expression. A commit that arrived between them blocked the second.

**Fix.** It takes one. A debug build panics when a thread takes the replica twice, so the simulation finds the kind on its one thread.

**Test.** `single_lock::tests`, and with that guard every test that pushes.
