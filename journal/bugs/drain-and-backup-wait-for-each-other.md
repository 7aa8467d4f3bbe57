# A drain and a backup that waited for room stopped each other

**Found by** an independent test of the storage nodes, by a model.

**How it showed.** Nothing was left to copy and new nodes were half empty, yet both stood still for five minutes.

**Cause.** The backup can't let go of the drained node until its uploads end. Those slots stayed unfilled, and a node with an
unfilled slot was given no more.

**Fix.** A slot that waits for a writer no longer keeps its node from taking more.

**Test.** `room_is_made_beside_a_move_that_waits_for_a_writer`.

Letting the waiting uploads count as paused wouldn't do: the backup must also commit, and its segment needs room too.
