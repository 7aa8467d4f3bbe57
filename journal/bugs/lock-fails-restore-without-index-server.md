# Under a lock, a restore failed while no index server answered

Found by an independent review of the design, and an independent check of the promises, by a model.

**How it showed.** With a lock set and two of six nodes killed, a restore exited 1 with "the process of node n4 didn't ask for that". So did checks and pushes, and about one seed of the simulation in 46.
It was also reported as `lock-fails-restores-while-index-is-away`.

**Cause.** Under a lock the leader asks a node's process whether it sent a command. Each of three ways to submit had to note that by itself, and the one that pins the segments for a search didn't.

**Fix.** `LedgerClient::request_for` makes the note, and returns it in the value that is needed to read the answer. So no request lacks one.

**Test.** `lock::under_a_lock_a_restore_goes_on_whichever_two_nodes_are_down` in `dev/sim`.
