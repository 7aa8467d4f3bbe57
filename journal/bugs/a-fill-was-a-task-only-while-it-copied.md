# A fill was a task only while it copied packs

**How it showed.** An independent test, by a model, held a fill at each of its steps. Before and after the copying, `cairn task list` was empty, so
the fill couldn't be cancelled, though the manual says that it can at any point. `cairn gc` meanwhile advised `cairn recover`, which refuses a cluster that is being filled.

**Cause.** The code that spreads the packs over the nodes also reported to the leader. The list of snapshots, the check and the second pass lie outside it.

**Fix.** `as_task` reports for as long as the whole command runs, and tells the leader of a failure too. The refusal to delete names the command that is due.

**Test.** `a_fill_can_be_cancelled_before_and_after_it_copies_the_packs`, in `crates/cairn/tests/cluster/mirror/successors.rs`.
