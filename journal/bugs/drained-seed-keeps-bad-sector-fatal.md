# A bad sector kept a node down for the sake of one that had left, or of a note

Scripts: `drained-seed-keeps-bad-sector-fatal`, `bad-sector-in-note-keeps-node-down`. Found by an independent test of the nodes under faults, by a model.

**How it showed.** Of three nodes, one had been replaced. After a power cut a voter's `log` gave `EIO`, and it exited every 15 s, while the other two couldn't elect without it.
`EIO` in `held-level` ended a node too, with a message that named no file.

**Cause.** Before it [sets a file aside](bad-sector-keeps-node-from-starting.md) a node waits for all the others, and it took its seeds for those. The notes were read before that.

**Fix.** It waits for the members that its seeds name. A `held-level` that can't be read holds every level, as a damaged one does, and `level release` removes it (`unreadable-hold-cant-be-released`). The other notes guard against an old ledger,
and the error may pass, so there the node still exits, and names the file.

**Tests.** `health::unreadable::a_node_that_cannot_read_its_log_does_not_wait_for_one_that_has_left`, and `a_node_that_cannot_read_its_note_of_a_held_level_serves_and_holds_every_level`.
The first failed at first with the fix in place: its power cut came half a second after the drain, which the others didn't yet know to be committed. They are right to wait then.

**A second fix.** The node still waited for every member, so one that was dead kept a ledger without a leader, even if it had no vote. That demanded more than safety does. Each commit is on a
majority of the voters, so the file is needless once every majority has a voter that runs with its ledger. Raft has that test already, for restarts (`Voters::is_witnessed`). The node now asks the voters who the
voters are, and applies it. The test is `a_node_that_cannot_read_its_log_waits_for_a_dead_member_only_if_a_commit_may_depend_on_it`.

**Where no fix can exist.** With one of three voters dead, or two of five, the unreadable file may have the only reachable copy of a commit. Setting it aside would gain nothing either, since the rest are too
few for a restarted voter (rule 20). The node exits, and says to start the others, or else to move the file and run `cairn recover`.
