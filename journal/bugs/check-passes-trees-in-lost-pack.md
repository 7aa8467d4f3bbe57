# `check` passes a snapshot whose trees are only in a lost pack

Scripts: `check-passes-trees-in-lost-pack`. Found by an independent test of disks, by a model.

**How it showed.** After a loss beyond parity and a new backup, an older snapshot's trees lay only in one surviving
shard. `check --read-data` exited 0 while `status` called the snapshot damaged. Two lost disks later it didn't restore.

**Cause.** `locate_needs` takes only rejected packs for missing.

**Fix.** A chunk whose every copy is in a lost or rejected pack makes its snapshots damaged, as in `status`, even if it
can still be read. The files that can't be read are still named exactly. Those that can are named only in a snapshot
that lacks nothing, and `/` stands for its trees.

**Test.** `reading::checking::a_snapshot_whose_trees_can_be_read_only_from_a_lost_pack_fails_the_check`.
`damage_is_named_and_a_restore_saves_all_the_rest` expected the wrong answer: a clean check while its first snapshot's
trees lay only in the lost pack. It now expects that snapshot alone to be named, and a clean check once it is forgotten.

The cost: after disks return, a check fails until repair has found their packs. Nothing copies the readable rest of a
lost pack to safety, so restore what is needed of such a snapshot.
