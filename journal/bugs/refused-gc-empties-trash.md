# A refused `gc` had emptied the trash

Scripts: `refused-gc-empties-trash`. Found by an independent test of the core, by a model.

**How it showed.** During a recovery, `gc` exited with 1 and said that nothing is deleted. The last sound snapshot could
no longer be undeleted.

**Cause.** The command sent `Discard` itself, and only the round's own `Discard` was checked.

**Fix.** The leader refuses `Discard` from anyone during a recovery, and while replicas differ.

**Test.** `collection::grace::a_ledger_that_is_recovering_keeps_its_trash`.
