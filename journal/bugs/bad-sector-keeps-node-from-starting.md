# A bad sector in the ledger's log kept a node from starting

Found by an independent test of the nodes under faults, by a model.

**How it showed.** One sector of a voter's `log` gave `EIO`, and the node exited at every start. With wrong bytes in that sector it
caught up. A folder of marks that couldn't be listed ended the node too.

**Cause.** Only a failed checksum counted as damage.

**Fix.** A node that can't read `identity`, `snapshot` or `log` asks for a leader before it serves anything. If one answers, or
all other nodes run and two have the ledger, it renames the file to `NAME.unreadable`, and catches up as after any damage. Marks that can't be cleared are only warned of.

Taking every such error for damage would have let a passing one cost an only node its ledger, or all voters on one shelf theirs.
Those nodes still exit. Waiting for a leader alone failed after a power cut of three voters, which need all three to elect one.

**Test.** `health::unreadable::a_node_gives_up_a_file_of_the_ledger_that_it_cannot_read_only_if_the_others_can_do_without_it`.
The marks have only the finder's script.
